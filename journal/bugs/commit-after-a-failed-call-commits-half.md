# COMMIT went on without a call that the node could not read

Status: fixed

**Found by** the tester of known issues.

**How it showed.** A call in a transaction was cut short, malformed or too large. `COMMIT` with the last baton stored the rest.

**Cause.** Such a call never reached its transaction, and its answer has no baton to mark.

**Fix.** The baton is read from what has arrived, and its transaction ends.

**Test.** `TestPlainHTTP`.

**Cost.** A transaction cannot go on after status 400 or 413.
