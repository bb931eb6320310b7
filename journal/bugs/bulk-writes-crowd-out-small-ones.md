# Many databases' large writes have another's small ones refused

Status: fixed

**How it showed.** On a node of one CPU, 150 databases rewrote 5 MB again and again, and 189 of a neighbour's 480 single rows got "the node is
overloaded". With 250 databases and 0.7 MB, 244 of 271 did.

**Cause.** Three things. All databases stood in one line for their turns, and once that was a second long, every call was refused. Checkpoints that free
memory took every place, so the oldest files waited until the log was full. And nothing held the large writes back before all writes were rationed.

**Fix.** Databases whose last call was bulk work have a line of their own (`database/ready.go`). From 11/16 of the log on, the oldest files are
checkpointed first, and a crowd of such databases takes turns. The neighbour then had 2 of 550, 8 of 496 and 24 of 501 refused, and none of 463 with the 250.
This left [the rationing of small writes](small-writes-are-rationed-for-bulk-work.md), and [bulk work that begins at once](bulk-work-that-begins-at-once.md).

**Test.** `database.TestSmallCallsPassBulkWork`, `database.TestACrowdOfBulkWritersYieldsBeforeWritesAreRationed`,
`files.TestTheOldestFileIsCheckpointedWhileOthersWantRelief`.

**Cost.** A database's next call after a large one, even a small call, waits with the large ones, and may be refused with them.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
