# A leader that was paused uploaded rows after their erasure

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** The row was in a new pack 12 s after `db erase` had exited 0.

**Cause.** Only a pack that was over 2 s old was compared with the erasures.

**Fix.** Each is, but for those of a backlog that follow each other at once. A node cannot tell whether others have taken it for dead. A pause within an upload still leaves the pack until the node's next look.

**Test.** `backup.TestANewPackLeavesOutWhatWasErasedWhileItsNodeWasPaused`.

**Cost.** One more listing for each pack: 720 an hour for a busy node.
