# A plain deletion raised alarms

Status: fixed

**Found by.** The tester who recorded clients' requests.

**How it showed.** With a slow bucket, deletions made the status say that upkeep was failing, that files were damaged, and that no node answered for a database's backup.

**Cause.** The notice of a deletion and the audit both set the replica aside, and the second found it busy. A replica on its way aside counted as damaged.
One that had its tombstone was led by nobody while the directory still listed it.

**Fix.** The audit waits for a busy replica. A departing one counts for nothing. A node's report lists its ending groups, which count in the lag.

**Tests.** `TestDeletionsThatAreSlowToSaveRaiseNoAlarmAndRefuseNoUndelete` in `test/backup`, and `sim.TestAReplicaOnItsWayAsideDoesNotCountAsDamaged`. The audit's wait has no test of its own.

**Cost.** None.
