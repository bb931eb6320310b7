# After a pause during a join, status stayed at risk and a drain never ended

Status: fixed

**How it showed.** Databases moved to another cell while their leader was paused. It kept its replicas for good.

**Cause.** It still took itself for their leader, so its janitor asked only itself, and waited for a majority that no longer
had replicas.

**Fix.** A replica whose configuration is older than the directory's hint asks the other nodes.

**Test.** `simulation.TestALeaderThatWasDeposedUnawaresDropsItsReplica`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
