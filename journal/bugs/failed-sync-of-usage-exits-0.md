# Some failed syncs did not end in exit code 74

Status: fixed

**Found by.** The tester of the core, also as failed-sync-during-a-restart-exits-75 and failed-sync-of-a-note-is-ignored.

**How it showed.** A node exited 0 after the sync of `usage.json` had failed in its stop, and 75 after a checkpoint's had in a restart. After that of a socket's note it ran on.

**Cause.** Each part had to pass the error on by itself, and only the first reason for an end was kept.

**Fix.** The node's whole disk reports a failed sync or write-back to the node. That ends it, and replaces any other result once all has stopped. The control plane's own alarm is gone.
The engine also lets a failed sync replace an earlier reason, since the log's syncs can go around that wrapper.

**Test.** `node.TestAFailedSyncEndsTheNodeWhoeverIgnoresIt`.

**Cost.** None.
