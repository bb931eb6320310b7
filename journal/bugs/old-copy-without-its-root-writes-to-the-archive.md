# An old copy that started without its root wrote to its original's archive

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** One cell of a copy started 50 s before the root's. It saved its own writes and a deletion, which a recovery then had.

**Cause.** The watch admitted a node once the beat had stood still, though the root had never been asked whether it knew that beat.

**Fix.** The watch ends only on the root's answer. An undelete during it compares the beat before it writes its note.

**Test.** `TestACopyWithoutItsRootIsNotAdmitted` in `test/backup`.

**Cost.** After a reboot of all machines, a cell saves nothing until `_root` answers. Its changes wait in the spool.
