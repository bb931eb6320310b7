# An open read-only transaction keeps a deleted database's space for half a minute

Status: open

**Found by.** A tester of the core.

**How it showed.** The disks were down to their reserve, and a database of 35 MB was deleted while a client was in `BEGIN TRANSACTION READONLY`.
That client's calls got 404, but the node of its transaction kept the deleted file open for 31 s. Without the transaction, no node had it after 3 s.
The other two nodes had their space back, so writes went on. Commit 31ebb87 does the same.

**Cause.** A snapshot holds its files until it is closed, and a transaction's is closed only after it has been idle for 30 s. Nothing tells it of the deletion.
It gives way sooner only if the file is larger than the room that the disk has above half of its reserve.

**What was tried.** Nothing was built. To end all snapshots of a deleted database would also end the long reads that
[are said to run to their end](../docs/guarantees.md#3-reads-are-linearizable). Left to try: end only the transactions that are between two calls, which takes word
of the deletion from the engine to `database`, also on a node that no longer has a replica.

**Test.** `files.TestADeletedDatabaseGivesItsSpaceBackBesideAnIdleTransaction`, which is expected to fail.

**Cost.** None known.
