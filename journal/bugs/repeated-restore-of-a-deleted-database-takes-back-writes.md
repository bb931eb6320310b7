# The repeat of a restore that had undeleted took back acknowledged writes

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `db restore --at` of a deleted database, a write, and the same command again.

**Cause.** An undelete left no receipt.

**Fix.** It leaves one, without an undo. No receipt passes to another database any more, so that needs no group.

**Test.** `TestTheRepeatOfARestoreThatUndeletedChangesNothing` in `test/backup`.

**Cost.** None.
