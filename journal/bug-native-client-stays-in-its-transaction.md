# Behind a proxy, the native `libsql` package can stay in its transaction

Status: open

**How it showed.** A proxy dropped the `COMMIT` of a `db.transaction()`, and the `ROLLBACK` that `libsql` 0.5.29 sends next. The application got
the error. Its later `run()` and `exec()` on that `Database` reported success, and none of their rows was ever committed. A later
`db.transaction()` fails on its `BEGIN`, and sends no `ROLLBACK`. If the `COMMIT` did arrive nothing is lost, but every later statement gets
`TRANSACTION_COMMITTED`.

Its reads are those of the transaction too:

- They show its own writes, which are never committed. A right answer on another connection then looks stale beside them. In six runs under load, three had
  such pairs, 30 in all. In each the earlier read came from a `Database` that was stuck, and no read missed a committed write.
- If a deferred transaction had [given up the lock for a long read](../docs/reports.md#what-a-report-sees), they stay on its snapshot, and are stale:
  the stuck `Database` counted one row after another had been told that the second was committed. Without the long read, that read failed instead.

**Cause.** After a call without an answer, the package keeps its baton and its transaction, even if that call closed the stream. So it sends the
later writes as part of the transaction, and no `COMMIT`. They succeed for as long as it lives: until it has been idle for 30 s, or 5 s if a
writer waits, and for five minutes at most.

**What is mended.** A transaction ends when the client's own connection closes, so that later writes are refused
([client-transactions.md](client-transactions.md)). What remains are the cases in which a node sees no such thing, or cannot tell it from a sound client's:

- an HTTP proxy is in between, or the calls come from an address at which HAProxy runs;
- the connection is cut without a word, and the node still takes it for open;
- the last call was a `get()` or `all()`, after which a sound client may close too, and either the next goes to another node or its host has read over 3 KiB of rows in one within a minute;
- the next write reaches another node before the news does, or the first node has died.

**What was tried.** No server can fix that. Take two applications that run `BEGIN` and write a row. The first then loses a `COMMIT` and a `ROLLBACK`
on the way, and writes a second row. The second just writes that row. The server gets the same calls from both, with the same headers and,
but for the random baton, the same bytes: the test compares them. For the second, that write must succeed and must not be committed, since a
`ROLLBACK` may follow. For the first, that very answer is the bug.

| Option | Why not |
|---|---|
| End a transaction whenever its TCP connection changes | It refused 5 of 200 sound transactions over TCP, and all 200 behind a pooling proxy |
| End a transaction that gets a second `BEGIN` | It does nothing for writes that come first. And in SQLite that error leaves the transaction as it was, which other applications rely on |
| A shorter idle time | The next write can come at once |
| Refuse this client's interactive transactions | `db.transaction()` is one, and the package is promised to work unchanged |

The package would have to forget its baton once it has sent `close`. Until it does, an application can see the state: `db.inTransaction` is
still true after its transaction has failed, and a new `Database` is free of it. The package does the same against libSQL's `hrana-test-server`.
[`native-lost-commit.mjs`](../test/clients/js/native-lost-commit.mjs) shows it against any server, for a report to its makers, which has not been sent.

**Test.** `clients.TestTheNativeClientsWritesAreCommittedAfterABrokenConnection` and `TestTheNativeClientsBugHasAReproduction`.

**Found by.** A tester of the clients.
