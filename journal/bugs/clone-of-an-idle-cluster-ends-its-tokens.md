# A clone of an idle cluster could erase, rewrite and end the tokens in its original's backup

Status: fixed

**Found by.** The tester of the operator's tools, and for the erasure and the rows a later review.

**How it showed.** A clone that had its original's bucket revoked a token, erased a database and changed a row. A recovery of the original then refused that token, lacked that database, had that row, and exited 0.

**Cause.** Until the original saved something that the clone lacked, the clone passed for it.

**Fix.** [An archive has one live writer](../decisions/one-live-writer.md). We had held that no fix was possible, since a clone has the same disks and bucket as a cluster that is started from its snapshots.
That is so only while the original does nothing, and it now beats. The beat also shows a recovery that a clone's later archive ran beside the original, so the revocations there do not count.

**Tests.** `TestACloneOfAnIdleClusterChangesNothingInItsArchive` and `TestAClusterThatACloneHasReplacedStopsSaving` in `test/backup`. The earlier test had one node play both parts in turn, so its original was never alive beside the clone.

**Cost.** 360 requests an hour, and 35 s without saving after a reboot of all machines.
