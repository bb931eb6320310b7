# The refusals for stock clients, and the table of options, checked

A model that wrote none of this code tried it on three real nodes, and the verdicts are model-labelled. The clients were `@libsql/client` over HTTP and WebSocket, the serverless `compat` API, the native package and `libsql-client-go`.

## What broke

| Found | Now |
|---|---|
| A counter that was read through a view, a trigger or a default stored 0 | [Refused](../decisions/stock-clients.md#counters) |
| A plain dump through the native package was refused for leaving foreign keys off | It runs |
| `migrate()` of the `compat` API cascades from a row that it only deletes | [Open](../bugs/serverless-migrate-cascades-from-a-deleted-row.md): a sound batch has the same bytes |
| `PUT /v1/databases/NAME?applied_through=` without its file made an empty database | 400 |
| An export ignored a JSON body, such as `{"at"}` | 400 |
| An audit line lacked `keep_tokens`, and the names that were retired | It has them |

## What held

- **Go behind a proxy.** In HTTP/1.1 no call was redirected, and in HTTP/2 each write outside a transaction. Transactions, a `sql.Conn`, a 3 MiB argument and 480 concurrent writes were right, also with none, one, two and all three nodes of 8c37632c replaced.
- **Dumps** loaded through `@libsql/client` and the `compat` API with a BOM, CRLF, a leading comment or `IF NOT EXISTS`. One whose first line is retyped as `PRAGMA foreign_keys = off` is refused, with its remedy.
- **An older index on edited JSON,** imported by 8c37632c: after the upgrade only writes that add to it failed. Exports of both builds imported, and `DROP INDEX` ended the refusal.
- **`PRAGMA key` and `secure_delete`** were refused only where they would have promised something.
- **The command line of 8c37632c** got no 400 from this build in about 80 commands. Its manual, the console, `deploy/` and the example were read against the table, and use nothing that it lacks.
- **A stalled reader of standard error.** After 42,642 writes with an admin token the next was refused. The database had that many rows, and the log a line for each. Deletion, creation, export and `cluster stop` were refused, while a tenant's SQL, status and metrics went on. All worked again once the reader did.

## Who reads a counter in a later call

None of the packages in `test/clients` has either function in its SQL, and neither has the shell. A program that does so got 0 from 8c37632c, so the refusal ends only one that ignored the number. The serverless client keeps its stream, and still gets the right one.

## The tests that were changed

| Test | Verdict |
|---|---|
| `independent`'s scripts stored the counters through a view | It relied on the hole. The statement is back, behind an `INSERT` that leaves the rowid alone and stores `changes()` |
| `database/stock_test.go` puts an empty `INSERT` ahead on a new stream | As strict: both counters are 0 there, and SQLite runs it too |
| Go's repeat speaks HTTP/2 | Right, since only that protocol repeats, and it checks that the repeat happened |
| `refill_test.go` lost an `OFF` inside an earlier call's transaction | A guard is gone, but SQLite cascades there too |
| Scripts that end with `ON`, the native package's read-only transactions, the older index and the PRAGMAs | They follow the breaks, and test the sound use beside each |
| `api`: the audit test's route has options, and its doubled field expects 400; `entries_test.go` gives sizes | As strict |
| Six tests of nodes of 0.1.0 | Deleted or cut with their code |
