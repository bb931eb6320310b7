# After a rescue, a purge leaves a database one file, which may have rotted unseen

Status: fixed

**Found by.** A tester of the fix for [a purge beside a damaged replica](removal-trusts-one-sound-file.md).

**How it showed.** Two of a database's three nodes came back without their logs, and set their sound files aside. The third's file had rot that nothing had read.
`flotilla db rescue` made that replica the only one. Before it had been copied, `flotilla set-aside purge` deleted both sound files and exited 0, without `--last-copies`.
The database then refused every call, and `flotilla salvage` found no sound copy on any node. Without the purge, it found two.

**Cause.** A purge waited until a majority of the voters had sound files that were level (`Level` in `proof/standing.go`). A rescued database has one voter
until its file has been sent to another node, and one of one is a majority. Neither the rescue nor the purge reads the file.

**Fix.** A purge also waits for two such files, unless the cluster has only one node. A removal does not, since a removed node deletes nothing.

**Test.** `simulation.TestNoCopyIsPurgedWhileARescuedReplicaIsAlone`. It shows the purge, and not the rot. While it was expected to fail it took any purge
for the bug. It now accepts one that has waited for the second replica.

**Cost.** Until a rescued database has a second replica, the purge of its copies waits up to 5 s for each, and then needs `--last-copies`.
