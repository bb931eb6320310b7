# After a failed call, `@tursodatabase/serverless` ran the rest of a transaction outside it

Status: fixed

**Found by.** A tester of the fix for text that is not UTF-8.

**How it showed.** A proxy dropped one statement of a `db.transaction()`, and the application caught the error and went on. Its next write was committed at once, the
earlier ones were rolled back, and `COMMIT` failed. It took no fault: a blob of 25 MiB (413) or an array of arguments with a hole (400) did the same.

**Cause.** Version 1.4.1 forgets its baton after a call that gets no answer, or an HTTP error. It sends what follows on a new stream.

**The wrong guess.** This file said that no server can fix it, since the next write is the same call as one outside any transaction. That held only while every answer
had `"base_url":null`. The client keeps the last `base_url` that it got.

**Fix.** Within a transaction, `base_url` has the baton. See [client-transactions.md](../decisions/client-transactions.md).

**Cost.** The node must know its public URL, and refuses this client's interactive transactions where it cannot. After a failed call in a transaction, the
connection's statements fail until a `ROLLBACK` or a `BEGIN`. Its calls leave the fast path.

**Test.** `clients.TestTheServerlessClientCommitsNoPartOfATransaction`, and `js/transactions.test.js` there.
