# A checksum inside every export

An export is one page longer than its header says. That page has the SHA-256 of the rest, and the header's change counter.

**The problem.** Only `export --all` had checksums, in its manifest. In a file that was exported alone, "pay 100" changed to "pay 900" imported without a word,
as did [a changed word in a full-text index](../bugs/import-misses-damage-in-some-full-text-tables.md). No check of structure can find either.

| Option | Outcome |
|---|---|
| `FILE.sha256` beside it | Prototyped, and found both damages. But it is lost when the file is copied alone, HTTP and standard output have no place for it, and a file that was edited on purpose is refused until it is removed |
| An HTTP digest | Covers the transfer, and not the years on a shelf |
| A row in a table of ours | The node would have to copy and edit the file before it sends a byte |
| The header's 20 reserved bytes | They come first, so the file is read twice. SQLite says that they must be zero |
| SQLite's checksum VFS | Needs eight reserved bytes in each page, and so a `VACUUM` of every database |
| **A page after the last** | Chosen. It is computed while the file is sent. Since 3.7, SQLite takes the size from the header and never looks further |

**Edits.** SQLite raises the change counter with each write, and keeps a copy of it. If the two agree with each other and not with our page, the file was edited, and is imported
unchecked. Damage to one of them leaves them at odds, and is refused. `trailer.TestNoChangedByteOfAnExportGivesAnotherDatabase` changes each byte of an export from the 19th on, in three ways.

A wrong guess: that an edited file could always lose its last page if that began with our magic. SQLite may grow into that page and free it again without writing it.
It is then part of the database, and stays.

At first only the file's last page was looked at, so one byte more or less made a damaged export pass for a file from elsewhere. The page that follows the database is now looked at too.

**Cost.** 4 KiB a file, and one pass of SHA-256 at each end: 0.18 to 0.20 s for 196 MiB with OpenSSL, beside an export of 0.34 to 0.51 s over loopback, on three shared CPUs.
An export is no longer byte for byte the replica's file.

**What remains.** A file that has lost exactly its last page, or has been edited or copied through SQLite, has no checksum. Nor has a file from elsewhere, or from a salvage.
