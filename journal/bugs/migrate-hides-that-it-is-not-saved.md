# `migrate --release` and `--resume` did not say that they were not saved

Status: fixed

**How it showed.** With the bucket away, `flotilla migrate --release` exited 0 with no word that a recovery would undo it. `--resume` was silent too. `--hold` warned.

**Cause.** The node answers with a warning, but `ReleaseMigrations` and `ResumeMigration` in `internal/client` discarded the answer.

**Fix.** The command prints the warning at once, and has it in its report as JSON. These were the last two of the seven requests that can warn.

**Test.** `backup.TestMigrateSaysThatAReleaseOrResumptionIsNotSaved`.

**Cost.** None.

**Found by.** The tester of backup.
