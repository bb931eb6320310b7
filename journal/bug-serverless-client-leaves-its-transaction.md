# After a failed call, `@tursodatabase/serverless` runs the rest of a transaction outside it

Status: open

**Found by.** A tester of the fix for text that is not UTF-8.

**How it showed.** A proxy dropped one statement of a `db.transaction()`, and the application caught the error and went on. Its next write was committed at once, the
earlier ones were rolled back, and `COMMIT` failed. An application that lets the error end its transaction is not affected.

**Cause.** Version 1.4.1 forgets its baton after a call that gets no answer, or an HTTP error. It sends what follows on a new stream.

**What was tried.** [Half a surrogate pair](bug-half-a-pair-ends-a-transaction-unseen.md) is no longer an HTTP error. For a call that never arrives, no server can
fix it: the next write has no baton, and is the same call as a write outside any transaction, which must commit. The test compares them.

That argument does not cover the HTTP errors that a node gives itself. A tester of that fix saw the same end, with no fault, after a blob of 25 MiB (413), a batch of
200,001 statements, `undefined` for SQL and an array of arguments with a hole (400). [The API](../docs/api.md) promises those statuses. The 503 of
[a busy node](bug-busy-node-refuses-without-the-baton.md) has been mended.

**Test.** `clients.TestTheServerlessClientCommitsNoPartOfATransaction`.
