# An index that the upgrade could not repair went on answering

Status: fixed

**How it showed.** After an upgrade from d1d15c9, a count was 1 through a `UNIQUE` index and 2 without it. Only a log line said so.

**Cause.** The index could not be rebuilt, since two rows now had one key. The repair logged that, and marked the file as checked.

**Fix.** The repair lists such an index in the file, and each statement that would open it fails with the remedy. It now also rebuilds an FTS5 index that [`secure-delete` has spoiled](fts5-secure-delete-keeps-rows.md). A file that 0.1.0 has already marked as checked is not checked again.

**Test.** `sqlite.TestATableThatCannotBeRepairedHoldsUpNoOther` and `TestARepairCoversJSONBAndSecureDeletion`.

**Cost.** That table takes no insert until the index is dropped.

**Found by.** The reader of the project's own list of known bugs.
