# After a broken connection, the native `libsql` package can stay in its transaction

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
writer waits.

**What was tried.** No server can fix it. Take two applications that run `BEGIN` and write a row. The first then loses a `COMMIT` and a `ROLLBACK`
on the way, and writes a second row. The second just writes that row. The server gets the same calls from both, with the same headers and,
but for the random baton, the same bytes: the test compares them. For the second, that write must succeed and must not be committed, since a
`ROLLBACK` may follow. For the first, that very answer is the bug.

| Option | Why not |
|---|---|
| End a transaction when its TCP connection breaks or changes | That is the only trace, and a proxy hides it: it shares its connections, and opens new ones in the middle of a healthy transaction |
| End a transaction that gets a second `BEGIN` | It does nothing for writes that come first. And in SQLite that error leaves the transaction as it was, which other applications rely on |
| A shorter idle time | The next write can come at once |
| Refuse this client's interactive transactions | `db.transaction()` is one, and the package is promised to work unchanged |

The package would have to forget its baton once it has sent `close`. Until it does, an application can see the state: `db.inTransaction` is
still true after its transaction has failed, and a new `Database` is free of it.

**Test.** `clients.TestTheNativeClientsWritesAreCommittedAfterABrokenConnection`.

**Found by.** A tester of the clients.
