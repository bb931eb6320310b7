# A database from another cluster got a migration after a later one

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** An export had had 001 and 003, and the folder had since got 002. `db import` and `migrate` ran 002 after 003, and exited 0. So did the dry run.

**Cause.** The order was checked only against the migrations that were already released or on trial, and not at all in a dry run.

**Fix.** The job, an arrival and a dry run share one check. A database refuses a file if it has had a later one of the cluster's, or one that the cluster does not know and whose number is no lower, or whose SQL is that of a later one.
Withdrawn ones do not count. Neither do unknown ones that it had before the file's predecessor: after "Starting afresh", `100_schema` follows names of any number.

**Failed attempt.** At first every unknown name since the cluster's first migration counted. The tester of the fix showed that one with a high number, once withdrawn or renamed, then blocked all later files
in a restored cluster, and that another file of the same number still ran late. The SQL of a later file then counted however old it was, which blocked a squashed folder that repeats an `ANALYZE`.

**Test.** `migrate.TestNoMigrationRunsTwiceOrLateOnADatabaseFromElsewhere`. [One rule](../decisions/unknown-past.md) has since replaced the guesses about unknown names.

**Cost.** An export does not carry withdrawals, so if a withdrawn file was a database's last, the next must sort after it in a new cluster. A new first file cannot be told from a fresh start until the later ones are submitted.
A node of 0.1.0 that runs the job does not check.
