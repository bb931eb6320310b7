# A restore took back writes that the store had lost, so that they were nowhere

Status: fixed

**Found by.** The tester of backup, from the code. It was then reproduced in a test.

**How it showed.** A pack had vanished, which no node had noticed yet. A restore succeeded, and named a bookmark for its undo that could not be restored.

**Cause.** It went by what the leader remembered having saved.

**Fix.** It first lists the database's history, and is refused unless that reaches the present. Rot inside an object was [mended later](undo-of-a-restore-fails-after-unseen-rot.md).

**Test.** `TestARestoreIsRefusedIfTheStoreHasLostWhatItWouldTakeBack` in `test/backup`.

**Cost.** One more listing for each restore, before calls begin to wait.
