# Beside a damaged replica, a removal or a purge leaves a database one file, which may have rotted unseen

Status: fixed

**Found by.** A tester of the fix for [a lagging majority](removal-trusts-a-lagging-majority.md).

**How it showed.** Of a database's three replicas, one had lost its file and was being sent the leader's over a slow link. That had rotted where nothing had read it yet.
The third's node came back without its log, and `flotilla set-aside purge` deleted its copy at once, without `--last-copies`. The transfer then met the rot, the database refused
every call, and `flotilla salvage` found no sound copy on any node. When the third node was stopped instead, `flotilla node remove` said "Removed", and that node then refused
to start, though it kept its file. With neither command, starting it mended everything.

**Cause.** The wait for a majority that is level (`Lagging` in `remote/inventory.go`) covered only databases with a majority of sound replicas. Where the majority needs a damaged one,
`Stuck` was content if a sound one leads. That shows that its log has every write, and not that its file can be read.

**Fix.** `Lagging` waits for every database that has a majority, until a majority of sound replicas is level. The logs of damaged replicas count among those to be matched.

**Test.** `simulation.TestNoCopyIsPurgedWhileOnlyOneOtherIsSound`. It shows the purge, and not the rot. `TestADatabaseWithADamagedLeaderIsNotTakenToServe` wanted the
removal to go through beside a damaged follower, which is this bug. It now wants a refusal there, and success after the repair.

**Cost.** While another replica is damaged, or has no room for a new file, a purge needs `--last-copies` and the removal of a dead node needs `--lost`. Both are refused only after their wait.
