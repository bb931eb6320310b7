# A large, scattered write is refused for a row that already breaks an older `CHECK`

Status: open

**How it shows.** A statement inserts 20,000 sound rows with even rowids, and is refused for an imported row among them. Nothing is lost. It is what remains of [a wider bug](row-that-breaks-its-check-takes-no-update.md).

**Cause.** The keys of the rows to be checked again may take 1 MiB. Beyond that, the rest of their span is read, or all of a table `WITHOUT ROWID`. To keep all keys would take memory that no account covers.

**Test.** `sqlite.TestARowThatBreaksAnOlderCheckStopsNoBulkWriteAroundIt`, which is expected to fail.

**Found by.** The fixer of that bug.
