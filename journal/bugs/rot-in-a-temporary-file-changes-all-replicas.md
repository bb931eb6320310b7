# One flipped bit in a temporary file reached all three replicas

Status: fixed

**Found by.** The tester of the core, also as rot-in-an-imports-file-reaches-all-replicas.

**How it showed.** A bit was flipped under `tmp/` during a `VACUUM`, or during an import. Both succeeded, a row had `amount=9000` for `amount=1000` everywhere, and `db verify` passed.

**Cause.** Temporary files had no checksums, and what was read from them was hashed as a new write.

**Fix.** `disk.Checked` keeps a CRC of each 4 KiB in memory, and fails every read once one has differed. It is under SQLite's sorts, journals and `VACUUM`, staged writes,
spooled rows, exports, imports, forks, restores and the file that a rescue rebuilds. An import is handed on as that open file and no longer as a path, so nothing can read it unchecked.
The call gets `NOT_APPLIED`, and an import no longer blames the user's file.

**Test.** `large.TestRotInATemporaryFileChangesNoRow`, and `disk.TestChecked*`.

**Cost.** A thousandth of each temporary file in memory, and a CRC for each block that is written or read. An ordinary write's journal stays in memory, and pays nothing.
