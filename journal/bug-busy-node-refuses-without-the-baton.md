# A busy node refuses a large call with an HTTP error, which a client leaves its transaction for

Status: open

**Found by.** A tester of [the fix for half a surrogate pair](bug-half-a-pair-ends-a-transaction-unseen.md).

**How it showed.** Slow uploads to other databases had filled a node's budget for bodies. In a transaction of `@tursodatabase/serverless`, an `INSERT` of 100 kB got 503,
and the application went on. The write before it was rolled back, the one after it was committed at once, and `COMMIT` failed. An application that lets the
error end its transaction is not affected.

**Cause.** Every other refusal is a Hrana error under status 200, with a marked baton that makes the rest of the transaction fail. This one comes before the body is
read, so it has no baton, and [that package forgets its own](bug-serverless-client-leaves-its-transaction.md).

**What was tried.** No fix has been built. To answer from the baton at the head of the body is not enough. A pipeline needs a result for each request, and
`NOT_APPLIED` would be false for a repeated call that has a `COMMIT` further on. A fix must read the body as a stream, keep only its baton and the type and verb of
each request, and hand those to `database.Failure`. The application would still need the same care, for broken connections.

**Remedy.** Within a transaction, catch only errors whose code starts with `SQLITE_`.

**Test.** `api.TestACallThatFindsNoRoomGetsItsBatonBack`.
