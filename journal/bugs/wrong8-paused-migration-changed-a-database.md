# A paused migration was said to have changed nothing, though a database took it

Status: fixed

**How it showed.** One database of a trial refused the file, and another committed it but lost its majority before it could
say so. The command said "changed nothing", let a correction replace the file, and exited 0.

**Cause.** A count of zero in the directory's notes was taken for proof. A commit can go unanswered, and a note unwritten.

**Fix.** Until a migration is released, the root lists each database, under its write lock, before the migration runs there.
A database leaves the list only by saying under that lock that it lacks the migration, and a correction needs an empty list.
Meanwhile the status has `in_doubt`. A released migration is replaced only once every database has said that it lacks it. It has the same list while they are asked.

**Test.** `migrate.TestAMigrationIsReplacedOnlyOnceItsTrialIsKnownToHaveChangedNothing`,
`TestAReleasedMigrationThatAHeldDatabaseTookIsNotReplaced` and `TestACorrectionSparesAReleasedMigrationThatANewDatabaseHasJustTaken`.

**Cost.** Each database of a trial holds its write lock for one more commit, at the root. A correction waits for the trial's
databases. The root has a new table.

**Found by.** The search for bugs in 31ebb87.
