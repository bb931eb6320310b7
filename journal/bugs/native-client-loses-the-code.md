# The native client showed no code for a cursor that failed as a whole

Status: fixed

**How it showed.** With the native `libsql` package, `.get()` and `.all()` gave a JSON error in the place of both `NOT_APPLIED` and
`OUTCOME_UNKNOWN`.

**Cause.** They use a cursor, and that client cannot read the `error` entry as the specification has it.

**Fix.** Such a cursor begins with the same error for its first step.

**Test.** `database.TestACursorThatFailsAsAWholeFailsItsFirstStep`.

**Cost.** One more entry in such a response.

**Found by.** A tester of the clients.
