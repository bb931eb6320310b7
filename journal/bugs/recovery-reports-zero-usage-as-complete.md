# After a recovery, usage was zero and passed for complete

Status: fixed

**Found by.** A review of the known issues.

**How it showed.** A recovered database had its 50 rows, and `db usage` gave `rows_written: 0` without `incomplete`.

**Cause.** Usage is in the directory, and the archive has only the directory's list of names. A rescue of the directory marked every day up to then, and a recovery did not.

**Fix.** A recovery marks those days in every shard, before it makes its first database. The counts are still lost: they change every minute, so a cluster whose databases are only read would upload its whole directory again and again.

**Test.** `backup.TestUsageSaysWhatARecoveryLacks`.
