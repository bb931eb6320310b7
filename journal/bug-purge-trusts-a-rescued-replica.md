# After a rescue, a purge leaves a database one file, which may have rotted unseen

Status: open

**Found by.** A tester of the fix for [a purge beside a damaged replica](bug-removal-trusts-one-sound-file.md).

**How it showed.** Two of a database's three nodes came back without their logs, and set their sound files aside. The third's file had rot that nothing had read.
`flotilla db rescue` made that replica the only one. Before it had been copied, `flotilla set-aside purge` deleted both sound files and exited 0, without `--last-copies`.
The database then refused every call, and `flotilla salvage` found no sound copy on any node. Without the purge, it found two.

**Cause.** A purge waits until a majority of the voters have sound files that are level (`Level` in `proof/standing.go`). A rescued database has one voter
until its file has been sent to another node, and one of one is a majority. Neither the rescue nor the purge reads the file.

**What was tried.** No fix was built. Left to try: let a purge wait for two sound files wherever the database is meant to have more than one replica.

**Test.** `simulation.TestNoCopyIsPurgedWhileARescuedReplicaIsAlone`, which is expected to fail. It shows the purge, and not the rot.
