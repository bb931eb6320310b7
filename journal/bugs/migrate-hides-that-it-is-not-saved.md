# `migrate --release` and `--resume` do not say that they are not saved

Status: open

**How it showed.** With the bucket away, `flotilla migrate --release` exited 0 with no word that a recovery would undo it. `--resume` is silent too. `--hold` warns.

**Cause.** The node answers with a warning, but `ReleaseMigrations` and `ResumeMigration` in `internal/client` discard the answer.

**Test.** `backup.TestMigrateSaysThatAReleaseOrResumptionIsNotSaved`, which is expected to fail.

**Found by.** The tester of backup.
