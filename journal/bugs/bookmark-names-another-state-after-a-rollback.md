# After a rollback of the cluster, an earlier bookmark gave a state of the other history

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** All disks were rolled back, and `backup start` began a new archive. A fork at a bookmark from before exited 0, with writes from after.

**Cause.** A bookmark was a group and an index, and the group gave its indexes again.

**Fix.** An archive that a cluster begins after it has left one in conflict has a random branch, which is in the high bits of its bookmarks' second number. As a third part it was refused by the command of 0.2. It takes no bookmark with another.
A checksum in every bookmark was passed over, since `backup export` of 0.2 would then find none of them. So a rollback that no archive could show, as to before the backup was started, still goes unnoticed.

**Test.** `TestABookmarkOfAHistoryThatWasRolledBackNamesNoOtherState` in `test/backup`.

**Cost.** Such bookmarks are longer.
