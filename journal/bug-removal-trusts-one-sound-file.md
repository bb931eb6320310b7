# Beside a damaged replica, a removal or a purge leaves a database one file, which may have rotted unseen

Status: open

**Found by.** A tester of the fix for [a lagging majority](bug-removal-trusts-a-lagging-majority.md).

**How it showed.** Of a database's three replicas, one had lost its file and was being sent the leader's over a slow link. That had rotted where nothing had read it yet.
The third's node came back without its log, and `flotilla set-aside purge` deleted its copy at once, without `--last-copies`. The transfer then met the rot, the database refused
every call, and `flotilla salvage` found no sound copy on any node. When the third node was stopped instead, `flotilla node remove` said "Removed", and that node then refused
to start, though it kept its file. With neither command, starting it mended everything.

**Cause.** The wait for a majority that is level (`Lagging` in `remote/inventory.go`) covers only databases with a majority of sound replicas. Where the majority needs a damaged one,
`Stuck` is content if a sound one leads. That shows that its log has every write, and not that its file can be read.

**What was tried.** No fix was built. Left to try: let `Lagging` wait for such databases too. `Level` must then count the logs of damaged replicas among those to be matched,
and a node could not be removed without `--lost` while another has no room for a new file.

**Test.** `simulation.TestNoCopyIsPurgedWhileOnlyOneOtherIsSound`, which is expected to fail. It shows the purge, and not the rot.
