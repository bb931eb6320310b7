# An export that had lost its last page imported unchecked

Status: fixed

**How it showed.** With one bit changed and the last page cut off, 1000.00 imported as 9000.00.

**Cause.** Only that page said that the file had a checksum.

**Fix.** An export marks the header's field for SQLite's version, which no SQLite reads and any write resets. An import refuses a marked file without the page, and removes the mark. Earlier exports and salvaged files have none.

**Test.** `cli.TestAnExportWithoutItsLastPageIsRefused`.

**Cost.** It waits for cluster version 3. `file` shows an odd version for an export.

**Found by.** The reader of the project's own list of known bugs.
