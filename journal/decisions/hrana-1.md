# Hrana 1, for the Go driver

**Hrana 1 is now refused.** Release 0.1.0 served it as described below, and [that lost and doubled writes](../bugs/go-socket-repeats-a-write-that-a-paused-node-holds.md).
Taking its writes only inside a transaction would have ended the repeats, but not the loss: a pooled socket can be inside somebody else's transaction. Taking only reads would have left stale ones.

**The problem.** The Go driver's WebSocket offers only `hrana1`, which we refused, so all twelve of its suite's cases failed. The protocol is a subset of
what we had. The reason to refuse was `database/sql`. The driver reports any failed read as a bad connection, and the pool then sends the statement again
on another. So a node's death could apply a write twice, and report one success. Reading the driver showed a second fault: after a failed `COMMIT` its
connection goes back to the pool, still in the transaction, and later writes would join that.

| Option | Why not |
|---|---|
| Accept it, and warn | A doubled write under default settings |
| Accept only reads and transactions | Safe, but the suite's cases write outside one, as most programs do |
| An idempotency key from the statement's bytes | Two deliberate increments would count as one |
| Remember unanswered writes at the leader | The node that dies may be the leader too |
| Record them in the database | A second commit for each write, to say that its answer has arrived |

**Chosen.** A write outside a transaction is first noted, on disk, at a majority of the database's cell . An equal write that meets the note asks
the first one's node. It goes on if that client answers a ping, has sent more, or has said goodbye. Otherwise it gets `OUTCOME_UNKNOWN`,
which the pool does not retry. A socket whose `BEGIN`, `COMMIT` or `ROLLBACK` has failed is rolled back and closed. The driver's twelve cases pass.

The driver sends nothing between an answer's last byte and its next call, so only that call shows that all of it has arrived. A goodbye does too, behind the pong
to a ping just ahead of the answer's last, empty fragment: after a reset the driver can send none, and an orderly end at that place it takes for the end of the answer.

When a name's cell changes, or that cell's nodes, its notes are copied to the new ones, and for a minute a write needs a majority of the old ones too.

**What it costs.** A round of calls within the cell and a sync at each node for each such write. And a socket's last write stays in doubt while that socket is idle, or after
its program has exited without `Close`, so a sound write with the same text and arguments can be refused. A refusal that is followed by another call, or by `Close`, ends the doubt.
Two things make that rare. `CREATE ... IF NOT EXISTS` is not noted. And if the other socket is idle, we close the new write's instead of refusing, unless it is new:
the pool then takes the idle one, if that is its own. Of 2,000 equal writes, in twenty bursts of four goroutines, 9 failed.

**Why a note lasts a day, and not for ever.** A program that exits after a write, and one that is frozen just before that answer's end, send the same bytes. A server that
accepts such writes must so either remember the last statement of every program that ever exited, or name a time. We name that of idempotency keys.
Go's keep-alive finds a break within three minutes.

**What failed.**

| An answer counted as delivered | The write was applied twice when |
|---|---|
| Once TCP had acknowledged it for 50 ms | A proxy acknowledged it, lost it and kept the node's side open |
| At that pong | The socket was reset within the two bytes behind the ping. This refused no sound write, and is the trade that we gave up |

**A wrong guess.** The notes were first kept in memory, since the pool gives up at its first failed dial. But after a power loss of all nodes nothing
tells the client until a machine is back and resets its connection. Its repeat can then find a cluster that is up and has forgotten. A note is now an empty file.
Its removal is not synced, so a power loss can also cost one needless refusal.
