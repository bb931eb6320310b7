# The Go driver's COMMIT goes on without a call that never arrived

Status: open

**Found by** the tester of clients.

**How it shows.** A debit succeeds, and the credit is lost in a proxy. The program ignores that error and commits, which stores the debit alone. So it is with the native client under `?transactions=yes`.

**Cause.** Both keep their baton after a call without an answer, and number no calls.

**Why no node can fix it.** A call that fails on the way changes nothing that the driver sends: its baton, its URL and its replication index all come from answers. Its connections belong to a pool that all streams share.
So the nodes get the same bytes as for a transaction that never had the credit, and could only refuse every `db.Begin()`. The driver could drop its stream, as the JavaScript clients do.

| Option | Why not |
|---|---|
| Bind the baton to its connection, as for the native client | A dial that fails, a deadline that passes first, and a loss in a proxy break no connection that a node sees. And sound transactions change theirs all the time |
| Redirect each call, so that it shows itself twice | The first of the two is the one that is lost |
| Refuse a `COMMIT` after a pause | A refused dial takes less time than a round trip |

On stock SQLite too, `COMMIT` after a statement's error commits the others.

**Test.** `TestGoCommitsNoTransactionThatLacksAnUnansweredCall`, which is expected to fail. It also checks that the nodes get the same calls as for a sound transaction without the credit.
