# `flotilla sql --all` failed for a result over 32 MiB

Status: fixed

**How it showed.** A read that `flotilla sql NAME` printed whole got `RESPONSE_TOO_LARGE`.

**Cause.** Only the latter turned to a cursor.

**Fix.** Such a database is read again, in a read-only transaction, when its turn to be printed comes.

**Test.** `cli.TestAReadOfAllDatabasesTakesALargeResult`.

**Cost.** The start of that result is computed three times.

**Found by.** The tester of the connectors.
