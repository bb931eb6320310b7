# Guessing about stock clients

**The problem.** Stock libraries open and end streams unknown to the application. At 8c37632c the guesses at what it believes were spread over `database`'s executor, stream and tenant, and every client met them.
Six wrong results were still open under default settings. For four the journal had a proof that a sound program sends the same bytes, or the manual a warning. Such a proof rules out serving both programs. It does not rule out refusing both.

**The rule.** What a stock client would lose, swap or repeat is refused or keyed. A client that names itself in `Flotilla-Client` is guessed nothing about.

## Two packages

`database/stream` has what protects any client: the baton, a transaction's ending, and the marks of a call that fails as a whole. It knows no library by name.
`database/stock` has the guesses, in a `Guard` for one call, a `Transaction` for the next, and a `Memory` for a database. One package for both was the first plan. But our own clients need the endings too: a lost transaction must not let its later statements commit alone.

## How the header reaches the leader

| Option | Outcome |
|---|---|
| Splice a field into the body, as for stock clients | It needs no cluster version. But it copies each body, and a key records its body's hash, so a repeat through a node of 8c37632c would get `IDEMPOTENCY_MISMATCH` |
| **A flag in the forwarded call** | Chosen. An older node refuses that message, so the flag is sent from version 4 on. Until then the leader sees plain Hrana, for which each guess is a refusal and none changes a result |

For such a client a failed `COMMIT` or script leaves its transaction open, as in SQLite, and an `OFF` inside a transaction arms no guard. The refusal of a `DROP TABLE` that would empty children stays, as part of the dialect.

## An OFF that is left standing

A script is refused if it ends with foreign keys off, and a library ends its stream. A dump is exempt: it opens as `sqlite3` does, and changes no earlier row. So is a program that sends several requests or builds a batch itself, since it holds its stream.
The native client prints every statement anew, so its dumps open like a script that was typed. They run, and leave the note below.

That replaced three guesses: compiling a script's writes both ways to see whether it needed its `OFF`; a second, weaker note for scripts that did and for dumps; and that note for an `OFF` inside another call's transaction, where SQLite cascades too.

**One note is kept.** We meant to delete the database's ten-minute memory whole. But a program that ignores the refusal, as an unchecked `db.Exec` does, then empties its children: `TestARefillThatIgnoresTheRefusalOfItsPragmaKeepsTheChildren`.
The same note covers a script that fails ahead of its `ON`, and an `OFF` ahead of a native or serverless transaction. After ten minutes such a program is not noticed.

## Counters

| Option | Outcome |
|---|---|
| Refuse only writes | `SELECT last_insert_rowid()` after `execute()` is the commoner form, and its 0 is stored by the next call |
| Refuse whenever the value is 0 | Stops `INSERT OR IGNORE` with a look at the counters behind it, and a program that opens a stream to see that it is new |
| Refuse every read in a call that opens and closes its stream | Tried. The comparisons with SQLite in `test/independent` speak Hrana, know their streams to be new, and were refused |
| Refuse the write on any new stream | Tried. On a socket that its program holds, the answer depended on which requests shared the first call |
| **Refuse until the stream has run a statement that could set it; reads and `changes()` only for the libraries that we know to hide streams** | Chosen. The transaction remembers that from call to call, so batons need no new flag |

Tools read `total_changes()` before and after a write, which is sound within one call or transaction. So it is refused only in a call of one statement, outside a transaction.

| Where a use is found | Outcome |
|---|---|
| In the statement's text, once the authorizer has seen the function | Built first. A view, a trigger or a column's default still stored 0 |
| Also in the schema's text | The authorizer is not told of a default. And most triggers are sound: they read the id of the row that fired them, or the count of their last step |
| **In the two functions, as they run** | Chosen. The guard says which counters are lost, and a function fails if it would give that 0. A branch that is not taken is no longer refused. Nor is an upsert's `RETURNING`, whose 0 says that no row was added |

A trigger's step counts like a statement: `UPDATE ...; INSERT ... WHERE changes() = 0` is sound, and reads the same 0. So SQLite's trace follows the steps, only while a counter is lost and a trigger reads one.
The trace does not say when a trigger ends, so at first the step of an earlier trigger counted too, and the next stored 0. SQLite does put the rowid back as a trigger ends, so that state is now kept in the rowid itself,
as two values that stand for none. The count of changes has no setter, so that is forgotten at each trigger's start. It refuses a sound step only behind one that fired a trigger and yet changed no row, as on a view.

## The compat API

Its calls have the bytes of the main API's. Only `execute()` drops names, and that is the only use of a cursor with arguments, so batches keep positional arguments for named parameters. `$1, $2` is refused like any names: an object's keys may come in another order.

To refuse every cascade in a `"write"` batch would stop the ordinary deletion of a parent. So an action is refused only if the batch changes the schema, or the statement replaces rows, or deletes from a table that a later one fills.
A `migrate()` that only deletes or rekeys a parent [ran the action, until all were refused](../bugs/serverless-migrate-cascades-from-a-deleted-row.md) that its schema declares.

## Cost

`database.BenchmarkPosting`, just before and after the two packages and the new refusals, five times alternately on two CPUs of a busy machine. CPU µs for a posting, as median and range:

| Round | Before | After |
|---|---|---|
| 40 calls | 65.9 (55.9 to 74.5) | 66.9 (65.4 to 70.4) |
| 400 calls | 55.4 (49.8 to 62.9) | 57.0 (53.8 to 60.9) |

The ranges overlap, and the allocations are the same: 22 and 20. In one profile of each, reading the call's text ahead took 1.9% and 3.0% of the time, and over half of the difference was in code that had not changed. A call of our own clients is not read ahead for the guesses.

Moving the check of counters into their functions was timed in the same way, on a busier machine: 95.6 (82.0 to 108.7) before and 88.6 (76.8 to 91.8) after for 40 calls, and 72.9 (69.6 to 76.9) and 70.9 (68.6 to 72.2) for 400. No cost shows.

## Details that the manual leaves out

These hold for 0.2.0.

### What ends with a stream

`execute()` opens a new stream each time. Outside a transaction, the pool of `libsql-client-go` and the native and serverless clients drop theirs too. [Flotilla's Go driver](../../docs/guides/application.md#go) keeps them, and needs none of this care.

With these clients, `last_insert_rowid()` and `changes()` would give 0 on a new stream, so they get `SQLITE_MISUSE`, also in a view, trigger or default. Use them in the same batch or transaction as the write, or use `RETURNING`, or the numbers in the write's result. `total_changes()` counts from the start of its batch or transaction, and is refused alone.
A program that speaks Hrana itself is refused only a write that uses `last_insert_rowid()` before any `INSERT`, in its stream's only call or in the transaction that opens it.

### PRAGMAs and foreign keys

A program that wrongly takes foreign keys to be off could lose rows to an action such as `ON DELETE CASCADE`. So after an `OFF` that was refused, a script that failed before its `ON`, or a dump through the native package, any statement that would set off an action gets `SQLITE_CONSTRAINT`.
That holds for every call with the same token, until one sends `PRAGMA foreign_keys = ON`, or for `--key-lifetime` (ten minutes).

SQLite ignores an `OFF` inside a transaction. Its stream is then refused a `DELETE` of all rows that would cascade, and in most cases a `DELETE` or `REPLACE` that reads a copy of its table.

### Notes on each client

[`test/clients`](../../test/clients) runs these packages against five nodes behind a proxy. Most of them also write while their leader is killed, and are then audited.
The libraries' own suites pass, [but for a few cases](client-transactions.md#the-upstream-suites). Every error's message starts with its code.

| Package | Over | An error's code is in |
|---|---|---|
| `@libsql/client` 0.18.0 | HTTP, WebSocket | `err.code` |
| `drizzle-orm` 0.45.4, `drizzle-kit` 0.31.11 | HTTP | `err.cause.code` or `err.code` |
| `knex` 3.3.0 with `@libsql/sqlite3` 0.3.1, its migrator only | WebSocket | the message |
| `kysely` 0.28.21, `@libsql/kysely-libsql` 0.4.1 | HTTP | `err.code` |
| `@prisma/adapter-libsql` 7.10.1 | HTTP | the message |
| `libsql` 0.5.29, the native package | HTTP | the message |
| `libsql-client-go` | HTTP | the message |
| `@tursodatabase/serverless` 1.4.1 | HTTP | `err.code` |
| `@libsql/hrana-client` 0.10.0 | WebSocket | `err.code` |

### libsql-client-go

These are for `libsql-client-go`. [Flotilla's own client](../../docs/guides/application.md#go) needs none of them.

- **Use an `https://` or `http://` URL.** On `ws://` the driver speaks Hrana 1, which is refused, since `database/sql` can repeat or lose a write there.
- Behind a proxy that offers HTTP/2, Go can repeat a call, so its writes [are redirected](../../docs/reference/other-clients.md#browsers-and-deno). `alpn http/1.1` on HAProxy's `bind` line spares that round trip.
- **Begin with `db.Begin()`.** After `db.Exec("BEGIN")`, that token's plain writes in Go get `NOT_APPLIED` until its `COMMIT` or `ROLLBACK`, or for about five seconds.
  The same can follow a `db.Begin()` whose node or network failed before its first statement, so retry for longer than that.
- **Roll back after any error, and close a `sql.Conn` whose `Commit` got no answer.** Its transaction may still be open.
  The `ROLLBACK` that the driver adds to a text of several statements does not end a failed transaction.
- On a `sql.Conn`, `foreign_keys = OFF` lasts if it is not the first statement. The other settings [are refused](../bugs/stock-clients-lose-a-setting-or-change-a-value.md).

### drizzle-kit and Knex

- Knex with `@libsql/sqlite3` never reconnects. Once its WebSocket breaks, everything fails with "Client is closed": `destroy()` it, and make a new one.
- Knex sends no `ROLLBACK` after a refused `BEGIN` or a `COMMIT` in doubt. Its plain statements then fail until the next transaction, or your own `ROLLBACK`.

### `@tursodatabase/serverless`

- After a broken connection or an HTTP error, the rest of the transaction is refused. After a refused `BEGIN`, plain statements fail until the next transaction, or your own `ROLLBACK`.
- A script that begins a transaction and goes on must end it too, or it gets `SQLITE_MISUSE`. To keep one open, send `BEGIN` by itself.
- Its `migrate()` leaves foreign keys on. Its cascades run, as in any `"write"` batch, and are refused only if it changes the schema or refills a table. To keep the children, [send a script](../../docs/reference/other-clients.md#pragmas-and-foreign-keys).
- Its `compat` API drops the names of arguments. So outside a batch, positional arguments need `?` or `?1` if there are two or more.

### The native `libsql` package

With `?transactions=yes` in the URL, interactive transactions are taken, at a risk. If neither `COMMIT` nor `ROLLBACK` gets through, the package stays in its transaction.
The nodes end that with its connection, and refuse later statements. But behind a proxy, or just after a `get()` or `iterate()` that left rows unread, they may not see that.
Later reads are then stale, and writes succeed and are never committed ([known issue](../../README.md#known-issues)). So:

- **Open a new `Database` if `inTransaction` is still true after a transaction has failed.**
- Prepare a statement inside the transaction that will `run()` it. One from outside gets `SQLITE_MISUSE`, as does a transaction that begins with `SAVEPOINT`.
- In a transaction, give `get()` a `LIMIT 1`. Otherwise a result of several rows and over 3 KiB waits 10 to 350 ms at its end, and a smaller one can get the transaction refused with `NOT_APPLIED`.
- Behind HAProxy in HTTP mode, set `option forwardfor` or `option httpchk`, as `deploy/haproxy.cfg` does. Otherwise a transaction gets `NOT_APPLIED` whenever HAProxy closes a connection.

### Browsers and Deno

Those keys [count towards the database's size limit](../../docs/reference/guarantees.md#idempotency-keys), like your own.
A refusal there is `OUTCOME_UNKNOWN`, so send a key of your own to be able to retry. The hidden repeat of a call with a large result gets `IDEMPOTENCY_EXPIRED`.
A Deno program that sets its own `User-Agent` is not recognised, and must send its own keys. A Go program that does so is always redirected.

### Errors about ids

- `SQL_NOT_FOUND`, `SQL_ID_IN_USE`. No SQL is stored under that id; some already is.
- `STREAM_CLOSED`, `STREAM_NOT_FOUND`. The stream was closed; the socket has no such stream.
- `CURSOR_OPEN`, `CURSOR_NOT_FOUND`. The stream's cursor must be closed first; the socket has no such cursor.

### The header that turns the guesses off

A request with any `Flotilla-Client` header, such as `go/0.2.0`, meets none of [the guards for stock clients](../../docs/reference/other-clients.md#what-ends-with-a-stream): its stream behaves like one SQLite connection.
