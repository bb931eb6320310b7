# After a failed call, `@tursodatabase/serverless` runs the rest of a transaction outside it

Status: open

**Found by.** A tester of the fix for text that is not UTF-8.

**How it showed.** A proxy dropped one statement of a `db.transaction()`, and the application caught the error and went on. Its next write was committed at once, the
earlier ones were rolled back, and `COMMIT` failed. An application that lets the error end its transaction is not affected.

**Cause.** Version 1.4.1 forgets its baton after a call that gets no answer, or an HTTP error. It sends what follows on a new stream.

**What was tried.** [An error that ordinary data can cause](bug-half-a-pair-ends-a-transaction-unseen.md) is no longer an HTTP error. For a call that never arrives, no server can
fix it: the next write has no baton, and is the same call as a write outside any transaction, which must commit. The test compares them.

**Test.** `clients.TestTheServerlessClientCommitsNoPartOfATransaction`.
