# The Go driver's COMMIT goes on without a call that never arrived

Status: fixed only in the sense that it is no bug of Flotilla's: the same program goes wrong on a SQLite file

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

**On a file.** With `go-sqlite3`, a statement whose deadline has passed before it runs fails in the same way, and `Commit` stores the others. There is one difference: a write that is interrupted
while it runs on a file rolls its transaction back, and a call that is lost on the way cannot. In both the program has ignored an error. [The reference](../../docs/reference/other-clients.md#go) says so.

**Test.** `clients.TestACommitAfterAnIgnoredErrorStoresTheRestAsOnAFile`.
