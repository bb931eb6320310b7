# A repeated sign-up handed out a database that lacked its tables

Status: fixed

**Found by** the reader of the project's own journal.

**How it showed.** A creation got `MIGRATION_FAILED`. Its repeat got 409, which the manual's recipe takes for the success of an earlier attempt.

**Cause.** The name was taken, and nothing else was looked at.

**Fix.** Before an empty creation says that the database exists, it brings that level as a rollout would, and gives 422 if it has refused a migration. That also covers a first attempt that ended before its migrations had.
Nothing new is recorded: the directory has the refusal. An import keeps its 409, since 422 would tell it that its file is there.

**Test.** `cli.TestACreationWhoseMigrationFailedIsAnError`.

**Cost.** Such a 409 reads the catalog. An old database that has failed a later migration gives 422 too.
