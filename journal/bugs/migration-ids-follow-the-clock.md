# After a rescue of the root, a new migration could count as done without running

Status: fixed

**How it showed.** By reading, and then in a test in which the root forgets a migration whose id came from a clock that was
ahead.

**Cause.** A database counts as having every migration up to the id in its row. Only the clock kept a new id above those that
the root had forgotten.

**Fix.** No clock is used. A new id is above every id in the directory, leaps with each rescue, and takes a random step.

**Test.** `migrate.TestAMigrationRunsThoughARescuedRootHasForgottenALaterID`.

**Cost.** The first migration, like all later ones, can be submitted only while all of the directory answers.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
