# Where its connections leave no trace, the native `libsql` package can stay in its transaction

Status: open

**How it showed.** A proxy dropped the `COMMIT` of a `db.transaction()`, and the `ROLLBACK` that `libsql` 0.5.29 sends next. The application got
the error. Its later `run()` and `exec()` on that `Database` reported success, and none of their rows was ever committed. A later
`db.transaction()` fails on its `BEGIN`, and sends no `ROLLBACK`. If the `COMMIT` did arrive nothing is lost, but every later statement gets
`TRANSACTION_COMMITTED`.

Its reads are those of the transaction too:

- They show its own writes, which are never committed. A right answer on another connection then looks stale beside them. In six runs under load, three had
  such pairs, 30 in all. In each the earlier read came from a `Database` that was stuck, and no read missed a committed write.
- If a deferred transaction had [given up the lock for a long read](../../docs/reference/large-work.md#long-reads), they stay on its snapshot, and are stale:
  the stuck `Database` counted one row after another had been told that the second was committed. Without the long read, that read failed instead.

**Cause.** After a call without an answer, the package keeps its baton and its transaction, even if that call closed the stream. So it sends the
later writes as part of the transaction, and no `COMMIT`. They succeed for as long as it lives: until it has been idle for 30 s, or 5 s if a
writer waits, and for five minutes at most.

## What is mended

A failed call costs the client the connection that it was sent on, and that is its only trace. So a baton names the connection that carried it.
When it comes back on another, at whichever node, the node of the first is asked what became of that (`api/workaround/fate.go`).

| The first connection | The transaction |
|---|---|
| Has closed, or its node does not answer within 5 s | Is refused, unless the client closed it over rows that it did not want |
| Looks open, has never had rows unread, and the call came on a new one | Is refused, since the client would have taken the first |
| Looks open otherwise, as with spare connections | The node ends its half, and goes on only if the client closes the other in good order: a reset or silence refuses. After many rows the client may have stopped reading, so its host's acknowledgement will do |
| Serves other streams too, which only a Rust program's does | Goes on, unless another connection from that host to that node has broken since |

A node that stops asks this client to close its connection only between transactions, and waits up to 5 s for open ones.

`all()` and `get()` send the same bytes, and after many rows (over 3 KiB) a sound `get()` closes its connection. So the last byte of such an answer
waits (`answer.go`): a second until the node has once seen that host read many rows to their end, then 100 ms the first time on a connection and 10 ms later,
plus the client's last gap between calls. (With 100 ms from the start, a sound `get()` was refused on a machine with a load of 130.) A connection that ends before that byte
was given up by choice, and one that ends after it refuses. A slower `get()` is thus refused wrongly. Its application rolls back at once, which a stuck one never does,
and the node then forgives that statement from that host for a minute, so that the retry succeeds.

Before, a half-open connection passed for a sound one, and another node learnt of a close only if the news was quicker than the next call.

Sound clients changed connections in a few of a hundred transactions, and we had not known why. `get()` returns at the first row, and the HTTP library
waits for a connection to be back in its pool only when a body is read to its end. So the next call can find the pool empty, and dials. A cursor's last line
now has no newline, and the `step_end` behind a lone row is left out unless it reports changes. The client then cannot have that row before the end.
A read of at most one row, of any size, is thereby as safe as a write.

| Sound transactions, directly and through a TCP balancer; one run each on two busy CPUs | When many rows, a stop and spares were trusted | Now |
|---|---|---|
| Refused, all after a `get()` of five rows | 2 of 10,000 | 1 of 10,200 |
| With an `all()` of 300 rows | 11 ms | 25 ms |

**A close that was read late passed for the answer to a probe.** A proxy had closed the first connection when it lost a `COMMIT`, but its node was asked before it had read that. The node ended its half,
saw an orderly close, and let the stuck transaction go on. `native-connections.test.js` failed once so, and does every time if closes are reported 30 ms late. The node now asks its kernel first, and probes only a connection that is open.

**How often a sound `get()` of a few rows is refused.** On crowded CPUs, 44 of 3,107 moved to a new connection, and in 8 of those the client had closed the old one by itself. That is forgiven only to a host that the node has seen leave rows unread
within the last minute. So "no sound transaction is refused" in `transactions.test.js` asked for more than is promised, of new nodes: a copy of it failed 2 of 28 runs, and 2 of 29 with the fix above.
It now first leaves rows unread at each node, with which the copy failed none of 25, and forgave 6 such closes.
A test before it runs the same transactions on new nodes, where each must commit or be refused whole.

### Without `?transactions=yes`

Every interactive transaction is refused. Read-only ones used to be taken, and could stay open, so that reads went stale under default settings. `TestTheNativeClientReadsNothingStaleAfterALostCommit` holds that mended.

**A fix that was undone.** A sound one sends the same bytes, but the two need different answers only once the database has changed. So a424106f ran a read only while its snapshot was the leader's present state,
unless every call had come on the connection that carried its baton. That ended the stale read. But the tester of the fix saw 5 of 5 sound reports fail, with no proxy and no fault, after a `get()` of many rows and
a write to another table (native-report-fails-without-a-proxy). Behind a proxy every report on a busy database would. Reading past others' writes is what such a transaction is for, so no narrower rule is left.

## What remains, and why

In each case, a sound program gives the nodes the same bytes on the same connections. Take two applications that run `BEGIN` and a statement.
The first then loses a `COMMIT` and a `ROLLBACK`, and writes a row. The second just writes that row. For the second, the write must succeed
and must not be committed, since a `ROLLBACK` may follow. For the first, that very answer is the bug.

| Case | Why the two look alike |
|---|---|
| An HTTP proxy is in between, or the calls come from an address at which HAProxy runs | The connections are the proxy's. The test compares the calls: they differ only in the random baton |
| A TCP proxy is in between, and hides that it has lost the client | It answers the node's probe in the client's place. Or it closes in good order after a few rows, as the pool of a client that leaves rows unread does now and then. Without a proxy that close proves that nothing was lost, since it comes behind all that was sent |
| The application had left rows of its last read unread, as `get()` and an unfinished `iterate()` do | The client then dials for its next call, and a dial that fails reaches no node. To refuse here would refuse every such transaction at every attempt, and they worked under d1d15c9. |
| Several Rust streams share a pool, and both lost calls went by dials that failed, or by connections whose break the baton's node does not see | Such a client dials whenever its connections are busy, and its calls do not name their pool. The connection that carried the baton stays sound in both histories |

| Option | Why not |
|---|---|
| End a transaction whenever its TCP connection changes | It refused 5 of 200 sound transactions over TCP, and all 200 behind a pooling proxy |
| Keep a second, idle connection as a witness, through a `base_url` that the client pools apart | Each `get()` uses one up, and to make another the client must dial within the transaction |
| End a transaction that gets a second `BEGIN` | It does nothing for writes that come first. And in SQLite that error leaves the transaction as it was, which other applications rely on |
| A shorter idle time | The next write can come at once |
| Refuse this client's interactive transactions even with that option | `db.transaction()` is one |

The package would have to forget its baton once it has sent `close`. Until it does, an application can see the state: `db.inTransaction` is
still true after its transaction has failed, and a new `Database` is free of it. The package does the same against libSQL's `hrana-test-server`.
[`native-lost-commit.mjs`](../../test/clients/js/native-lost-commit.mjs) shows it against any server, for a report to its makers, which has not been sent.

**Test.** `clients.TestTheNativeClientsWritesAreCommittedAfterABrokenConnection` and `TestTheNativeClientsBugHasAReproduction`.
`native-connections.test.js` has what is mended.

**Found by.** A tester of the clients.
