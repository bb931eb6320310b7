# A test of backup failed now and then, on a folder that was being deleted

Status: fixed

**Found by.** CI. The tester of known bugs then saw it in 4 of 60 runs.

**How it showed.** `backup.TestRestartsDuringAnOutageLoseNothing` failed with "no such file or directory" as it looked for a spool file.

**Cause.** It walked the node's whole directory just after deleting a database, whose folder goes in the background.

**Fix.** It walks only the spool. Its faults, workload and checks are the same.

**Test.** That one.
