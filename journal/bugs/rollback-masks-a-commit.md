# Two stock clients reported a refusal for a transaction that had committed

Status: fixed

**How it showed.** Both followers were paused just before the `COMMIT` of `db.transaction(fn)`. The native `libsql` package threw `NOT_APPLIED`, and the row
was there. When the answer to a `COMMIT` was lost, `@tursodatabase/serverless` threw `SQLITE_ERROR`, and the row was there too.

**Cause.** After a `COMMIT` that fails, both send `ROLLBACK`, and throw that statement's error if it has one. By then neither has a baton, so it
opens a new stream. Flotilla's answer was true of that request, but it was all that the application saw.

**Fix.** Over HTTP, a call that opens a stream only to send `ROLLBACK` gets `OUTCOME_UNKNOWN`, whether or not it reaches a leader (`database/failure.go`).
Letting it succeed would have shown the `COMMIT`'s own error, but a `ROLLBACK` that succeeds promises that nothing was committed.

**Test.** `database.TestARollbackOnANewStreamDeniesNoCommit`.

**Cost.** Such a `ROLLBACK` no longer gets SQLite's code, though the message begins with SQLite's words. With the native package, a `COMMIT` that certainly
failed, as on a deferred foreign key, is now reported as unknown.

**Found by.** A tester of the clients.
