# Hrana 1, for the Go driver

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

**Chosen.** A write outside a transaction is first noted, on disk, at a majority of the database's cell (`api/resend`). An equal write that meets the note asks
the first one's node. It goes on if that client answers a ping, has sent more, or has had its answer acknowledged by TCP for 50 ms. Otherwise it gets `OUTCOME_UNKNOWN`,
which the pool does not retry. A socket whose `BEGIN`, `COMMIT` or `ROLLBACK` has failed is rolled back and closed. The driver's twelve cases pass.

**What it costs.** A round of calls within the cell and a sync at each node for each such write, and a wait of some 100 ms if an equal one has just been answered on a socket that is now idle.
A program that exits without `Close` looks like a broken socket: its last write is refused once if it comes again within 5 s.

**What it cannot see.** A proxy that acknowledges an answer, loses it, and keeps the node's side open. Or one that closes that side, and tells the client over 5 s later: the note of an answer that TCP has acknowledged lasts no longer. Other notes end after ten minutes, where Go's keep-alive finds a break within three.
These are the price of a choice, since refusing writes outside a transaction would close them all. HTTP has none of this, and stays the advice.

**A wrong guess.** The notes were first kept in memory, since the pool gives up at its first failed dial. But after a power loss of all nodes nothing
tells the client until a machine is back and resets its connection. Its repeat can then find a cluster that is up and has forgotten. A note is now an empty file.
Its removal is not synced, so a power loss can also cost one needless refusal.
