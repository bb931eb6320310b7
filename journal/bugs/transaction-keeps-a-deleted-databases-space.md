# An open read-only transaction keeps a deleted database's space for half a minute

Status: fixed

**Found by.** A tester of the core.

**How it showed.** The disks were down to their reserve, and a database of 35 MB was deleted while a client was in `BEGIN TRANSACTION READONLY`.
That client's calls got 404, but the node of its transaction kept the deleted file open for 31 s. Without the transaction, no node had it after 3 s.
The other two nodes had their space back, so writes went on. Commit 31ebb87 does the same.

**Cause.** A snapshot holds its files until it is closed, and a transaction's is closed only after it has been idle for 30 s. Nothing tells it of the deletion.
It gives way sooner only if the file is larger than the room that the disk has above half of its reserve.

**Fix.** A deleted database takes no further call. So its snapshots are ended as soon as no call is reading them (`files/lease.go`), and long reads still run to their end.
The snapshot itself knows whether a call has it, so no word has to reach `database`. A node whose replica had moved away before the deletion hears of none, and keeps the file for the 30 s.

**Test.** `files.TestADeletedDatabaseGivesItsSpaceBackBesideAnIdleTransaction`.

**Cost.** None known.
