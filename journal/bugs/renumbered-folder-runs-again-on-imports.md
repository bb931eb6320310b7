# A renumbered folder ran a second time on imported databases

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `2_cents` was renamed to `002_cents`, and a cluster was restored from an export. Both commands exited 0, and 1200 became 120000.
A file that was withdrawn and submitted under another name ran twice too.

**Cause.** Only the command looked for renamed files, and only in the cluster's list. A database's own record was read by name alone.

**Fix.** A database refuses a file whose checksum it has under a name that is not in force, in [the same check](earlier-file-runs-after-a-later-one.md) as for the order.

**Test.** `migrate.TestNoMigrationRunsTwiceOrLateOnADatabaseFromElsewhere`. `TestAFolderMayRunTheSameSQLTwice` has what stays allowed.

**Cost.** To run the SQL of a withdrawn or forgotten file again on purpose, the new file needs a comment. A node of 0.1.0 that runs the job does not check.
