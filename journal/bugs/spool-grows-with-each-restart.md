# Each restart during an outage gave the spool another eighth of the disk

Status: fixed

**How it showed.** After four restarts with the bucket away, the spool had over half of the disk, and a tenant's writes were refused.

**Cause.** The saver counted only its own process's packs.

**Fix.** It measures what earlier processes have left, at its start and as it sends them.

**Test.** `saver.TestRestartsDoNotRaiseTheSpoolsLimit`.

**Cost.** None.

**Found by.** The tester of backup.
