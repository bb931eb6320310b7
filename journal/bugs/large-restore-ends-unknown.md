# A large restore in place ended in `OUTCOME_UNKNOWN` with no fault

Status: fixed

**Found by.** The tester of the backup.

**How it showed.** A restore that changed 40 MB under `--log-limit 32MiB` committed, and then exited 4: "the directory does not take the change".
The data was exact, but the migrations that it lacked did not run until the command was repeated. It happened every time, in 0.2.0's code too.

**Cause.** The restore's own write fills the log, so for 1 to 2.5 s every write is refused, the directory's too. The note that a database
has been restored was tried three times with no pause.

**Fix.** It is tried with pauses for 10 s, by `systemsql.Retry`. The release of a hold writes the same note, and waits likewise.

**Test.** `migrate.TestARestoreWaitsForADirectoryThatItsOwnWriteHasHeldUp`.
