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
the first one's node. It goes on if that client answers a ping, has sent more, or has confirmed its answer. Otherwise it gets `OUTCOME_UNKNOWN`,
which the pool does not retry. A socket whose `BEGIN`, `COMMIT` or `ROLLBACK` has failed is rolled back and closed. The driver's twelve cases pass.

The driver reads nothing between its calls, so a ping after the answer stays unread. The answer is therefore sent as a fragment, a ping and an empty last fragment.
The last two leave in one write, and the pong confirms the answer from end to end.

**What it costs.** A round of calls within the cell and a sync at each node for each such write.

**What it cannot see.** A break that parts the ping from the two bytes behind it, and still lets the pong through. And notes end after ten minutes, where Go's keep-alive finds a break within three.
These are the price of a choice, since refusing writes outside a transaction would close both. HTTP has none of this, and stays the advice.

**What failed.** At first an answer counted as delivered once TCP had acknowledged it for 50 ms. A proxy that acknowledged it, lost it and kept the node's side open then had the write applied twice.

**A wrong guess.** The notes were first kept in memory, since the pool gives up at its first failed dial. But after a power loss of all nodes nothing
tells the client until a machine is back and resets its connection. Its repeat can then find a cluster that is up and has forgotten. A note is now an empty file.
Its removal is not synced, so a power loss can also cost one needless refusal.
