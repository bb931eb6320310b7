# `flotilla migrate --only` left a database out of its counts

Status: fixed

**How it showed.** `cli.TestMigrateOnlyPausesAfterTheChosenDatabases` failed once on a busy machine. The command said that it had paused after 3 databases, and counted 2 as done.

**Cause.** A status took its counts from a census, and only then looked up the chosen databases to tell running from paused. One that finished or failed in between ended the wait without being counted. 0.1.0 has the same order.

**Fix.** The chosen databases are read first, and the census last. It costs no further reading.

**Test.** `migrate.TestAPausedStatusCountsAChosenDatabaseThatHasJustFinished`.

**Found by.** A run of the full CI.
