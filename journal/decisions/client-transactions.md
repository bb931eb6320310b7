# Keeping statements within their client's transaction

**The rule.** A statement never runs outside the transaction that its client believes it to be in, wherever the server can tell. Two breaches were known, and thought
to be beyond any server. Reading the clients' source, and logging what they send, found the rest.

| Breach | What the server can see | What it does |
|---|---|---|
| The serverless client forgets its baton after a failed call | It keeps its last `base_url` | That URL has the baton. A call that comes there without one follows a gap |
| The native client stays in a transaction whose `COMMIT` and `ROLLBACK` were lost | It has lost a connection | Ends the transaction. [Not always](../bugs/native-client-stays-in-its-transaction.md) |
| It closes its stream with any statement that was prepared before `BEGIN`. Of three inserts in a `db.transaction()`, with no fault, the first was lost and two committed | A `close` in a transaction, with no `COMMIT` | Refuses the statement, and the `close` |
| It closes its stream with a `COMMIT` that a deferred foreign key fails, and still believes in the transaction. The next write outlived a `ROLLBACK` | The transaction is open after the call | Keeps the stream, and gives the `close` that error, which alone makes the client keep its baton |
| It asks whether a transaction is open just before it closes its stream. After `exec("BEGIN; …; COMMIT")` had failed halfway, `inTransaction` stayed true while writes committed alone | The stream closes | Answers that none is open. To keep it open would lose the writes of programs that go on without a `ROLLBACK` |
| Statements are pipelined behind a `BEGIN` that is refused | The text of the refused call | Withholds them |
| `execute("BEGIN")` | The call only begins, and closes | Refuses it |

A rollback by SQLite itself was already followed, and held in the new tests.

## One state and two tables

Release 0.1.0 met each breach with a guess, as the later sections describe, and testers found some thirty cases between the guesses. A baton named the leader's transaction, and nothing kept the client's.
Now a stream has an *ending*, in `database/stream/ending.go`. One table says what each kind of statement does in each ending. A second, in `refusal.go`, says what mark a node leaves on the baton of a call that fails as a whole.
Sockets, cursors and scripts have no state of their own. Where a section below differs, this one holds.

| Question | Choice | Why not otherwise |
|---|---|---|
| Does a `COMMIT` that fails on a deferred key free its stream? | No | A program that mends the key, as SQLite allows, would commit the mending alone |
| Does one that is told of a lost transaction? | If nothing was refused before it in its call | Knex sends no `ROLLBACK`. But a client that sends `INSERT, COMMIT` again must not commit the insert |
| Does a `BEGIN` within a script or batch? | Only if the client has had no `BEGIN` succeed, or has sent `COMMIT` | The serverless client adds one to a batch when it has forgotten the transaction around it |
| Does a failed batch roll back the transaction that it began? | Only if it was to end it too | `transaction()` sends `BEGIN` with the first statement, whose error the application may catch |
| Is a transaction refused that only reads, and ends by a `close`? | Only in a script, or if it is empty | It loses nothing, and the console reads so |
| Is the native client held to a refused `BEGIN`? | No | Its calls block. By default no later `BEGIN` would succeed and free it |

The test of the tables plays eight habits of clients against every fault at every call, and pairs of them. It has seven programs of two units each, and all 49 with `-all-programs`. It found one mistake in the first version: a read-only transaction outlived a lost `ROLLBACK` if an earlier call had been refused.

## Go's pool

`db.Exec("BEGIN")` has the bytes of `db.Begin()`. A `base_url` would tell them apart, since the driver keeps it when the pool drops the baton. But it needs `--public-url` behind a proxy, and would move sound programs to that URL for good.
The driver also keeps the highest `replication_index` that it has seen, and sends it with each statement. That needs no URL, so it carries the mark.
The pool's other connections carry none, so [the leader holds their writes back](../bugs/go-pool-parts-a-statement-from-its-begin.md).

## The serverless client

A first version also answered 400 and 413 as Hrana errors. The URL covers those too, so the documented statuses stay. It refused a `BEGIN` with status 400, of which
this client shows only the number; the refusal is now a Hrana error. It also saw only a lone `BEGIN`, and took any call that ended in `get_autocommit` for this client's.

After a gap only `ROLLBACK` or a `BEGIN` that the application wrote frees the connection. The `BEGIN` of a `batch()` does not: the client adds it because it has forgotten
the transaction. The price is that a program which abandons a transaction without either is refused until it sends one.

A guess at the URL could send a token elsewhere, or in the clear. So plain HTTP is assumed only for a loopback name, or in an insecure cluster for the node's own address.

## The native client's connection

| Option | Result |
|---|---|
| Refuse any change of connection | 5 of 200 sound transactions refused over TCP, and all 200 behind a pooling proxy |
| The baton names its connection, and fails there once that has closed | None refused. It survives a restart, but misses a next call at another node |
| Also tell the leader when the connection closes | Covers a TCP balancer. The leader ignores it if the transaction has gone on |
| Take a request without proxy headers for direct | Wrong for a proxy that adds none and closes connections. So the case and order of the headers must be the client's own |
| That alone | HAProxy 2.6 changes neither, and closes idle connections: it refused 0 of 300 quick transactions, and 2 of 2 that paused for 11 s |
| Overlook a close after 4 s of quiet | A wrong guess: HAProxy also closes recent ones. 1 of 3 with a pause of 3 s was still refused, and direct clients lost protection |
| Know HAProxy by its health checks | None refused of 300 quick transactions, 6 with a pause of 3 s and 2 of 11 s. One that makes no HTTP check and adds no header still costs sound transactions a `NOT_APPLIED`: 29 of 462 where they left large results unread. `deploy/haproxy.cfg` now adds a header too |

The second, third, fourth and last are kept. The cap of five minutes bounds what is left. It holds for every client, since any busy transaction can keep a database's other
writers out for good. It is five times what loading a dump of 100,000 rows took, and has a flag.

`get()` leaves a cursor's rows unread, and the client may then close its connection. The first guess was that it never does so after an answer of under 3 KiB. A test
that failed once showed otherwise: with large and small cursors mixed, 0.2 to 0.5% of sound transactions were refused, each after a small one, and none of over 12,000 with small ones
alone. Distrusting only the connection that had carried a large one did not help. Forgiving every such close for a minute after the host had read a large one left none of 12,981 refused.
[The bug's entry](../bugs/native-client-stays-in-its-transaction.md) has the narrower rule that followed.

Refusing the `run()` of a statement that was prepared early breaks no program that worked: with one row or several, d1d15c9 lost the first and failed the `COMMIT`. Its `get()` and `all()`, and a
prepared `BEGIN`, `COMMIT` or `ROLLBACK`, worked and still do. Such statements could be made to work through `base_url`. But that would move sound programs to a guessed URL, and still need the refusal where there is none.

## A refused BEGIN, in 0.1.0

The first version failed a socket's statements until the next `BEGIN` or `ROLLBACK`. But helpers such as the two clients' `transaction()` send no `ROLLBACK` after a failed
`BEGIN`, so a pooled stream would stay stuck. The question is whether a statement was sent before its client could know:

- If requests were queued behind the `BEGIN`, the client does not wait, and all is withheld until its text ends the transaction.
- Otherwise the node pings after the refusal, and withholds what comes before the pong. A ping ahead of the refusal would spare a quick, sound client its one `NOT_APPLIED`, but miss a statement that crosses it.
- Over HTTP all that has piled up is in the next call, so a mark on the baton refuses that one. The native, Go and serverless clients are exempt. The last queues its calls
  one by one, so a `BEGIN` that it does not await cannot be told from one that it does.

`execute("BEGIN")` on a socket is three messages. A ping shows whether the `close_stream` is on its way, which costs one round trip when a lone `BEGIN` is a stream's first request.

## Cost

A batch of `@libsql/client` stays on the fast path, and gains a few comparisons and no allocation. Before and after, five times alternately on a busy machine, as median and range:

| | Before | After |
|---|---|---|
| `fastpath.BenchmarkParse`, ns | 326 (234–378) | 354 (248–454) |
| `database.BenchmarkPosting`, round of 40, CPU µs | 98 (92–113) | 103 (92–104) |
| The same, round of 400 | 69 (66–77) | 68 (63–72) |

No difference shows through that noise. The native and serverless clients' calls now all go through `net/http`, as their cursors did; that cost was not measured.
The upstream suites pass the same cases as before: 140 and 139 of `libsql-client-ts`, and 90 and 88 of `hrana-client-ts`, over HTTP and WebSocket.

## The upstream suites

Run by hand against three nodes, at one of them, with `URL` set to a database's URL. The counts leave
out the files that only parse URLs and settings (32 and 11 cases, which pass).

| Suite | Over | Pass | Fail | Skip | Its reference server passes |
|---|---|---|---|---|---|
| tursodatabase/libsql-client-ts `889a2ec`, `SERVER=test_v2` | HTTP | 140 | 0 | 12 | 140 |
| | WebSocket | 139 | 6 | 7 | |
| libsql/hrana-client-ts `94184cc`, `VERSION=3` | HTTP | 90 | 2 | 2 | 92 |
| | WebSocket | 88 | 2 | 4 | |

- The six *network errors* cases send dot-commands that ask the reference server to drop the
  connection. To Flotilla they are syntax errors.
- *concurrent streams are separate* sends `BEGIN` on two streams, and waits for the second before it
  goes on with the first. Here the second queues. Letting both begin would mean that one of them
  could later fail with `SQLITE_BUSY`.
- *getAutocommit()* expects a stream to be in autocommit mode after `INSERT OR ROLLBACK` has failed.
  Flotilla reports a transaction until the client rolls back, since that is how long it refuses the
  stream's statements.

## Details that the manual leaves out

These hold for 0.2.0.

### When a transaction fails

After such a rollback, or a refused `BEGIN` or `SAVEPOINT`, the stream's statements fail, so that none commits by itself. That lasts until it sends `ROLLBACK`, a `BEGIN` by itself, or a `COMMIT` by itself, which fails.
A `ROLLBACK` of unknown outcome counts if `get_autocommit` follows it in its call.
