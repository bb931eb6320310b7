# A removal or a purge left the last writes on one replica, whose file had rotted unseen

Status: fixed

**Found by.** A tester of the operator's tools, and repeated by a tester of the fix for [a damaged majority](removal-trusts-a-damaged-majority.md).

**How it showed.** Of a database's three replicas, one was down for 200 writes, and a second's file rotted where nothing read it. The third's node stopped, and the first
returned over a slow link. While it caught up, `flotilla node remove` of the stopped node said "Removed". The transfer then met the rot, the removed node refused to start,
and a rescue gave a database without the 200 writes. When the third node came back without its log instead, `set-aside purge` deleted its copy without `--last-copies`.

**Cause.** Both counted the replicas that called themselves sound, and did not ask how many of those had the last writes.

**Fix.** Both wait until a majority of the voters have logs as up to date as the best that was seen at the start (`Lagging` in `remote/inventory.go`, `Level` in
`proof/standing.go`), and are refused otherwise. No file is read, and only databases whose logs differ are woken. `--lost` and `--last-copies` skip the wait.
Rot in both remaining files is still not noticed, and Flotilla's own databases are not waited for in a removal. A removed node deletes nothing, so it can be salvaged.
The wait [beside a replica that is known to be damaged](removal-trusts-one-sound-file.md) came later.

**Test.** `simulation.TestNoCopyIsGivenUpWhileOnlyOneOtherHasTheLastWrites`.

**Cost.** While another node catches up, or is too full to, the removal of a dead one waits up to 30 s and may be refused. A purge waits up to 5 s for each copy.
