# A purge deleted the last sound copy

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** One node had set its sound file aside, and one page had rotted in both other files. `set-aside purge` exited 0, and the row was then on no disk. `node remove` had the same gap.

**Cause.** Both took the replicas' word that they were sound, which tells only of damage that some read has met.

**Fix.** A purge first has two files in service read, and the removal of a dead node one of each database. That is the scrub, ahead of its turn. Unlike `db verify` it reads past the page cache,
wakes no group and writes nothing, so it works on the full disks for which one purges.
At first a node of 0.1.0, which lacks the call, counted as damaged, so that no dead node could be removed during an upgrade. The tester of these fixes found that.
Its status now counts, as before (`simulation.TestADeadNodeIsRemovedDuringAnUpgrade`).

**Test.** `simulation.TestNoCopyIsPurgedWhileOnlyOneOtherIsSound` and `elastic.TestTheOnlySoundReplicaIsNotRemoved`.

**Cost.** A purge reads twice the database's size, and a removal all that the dead node held. `--last-copies` and `--lost` skip that.
