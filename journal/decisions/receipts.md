# A call outlives its leader

**Problem.** Four calls in five are forwarded. When a leader died, those without a key that it had not answered ended as unknown: 88 to 122 for each kill at month end.
Most applications never send a key. The forwarding node is alive and has the call, so it should find out, at under 5% of the CPU and with no clock deciding.

| Option | Outcome |
|---|---|
| The forwarder makes up an idempotency key | A stored key costs 8 to 10 µs, a row, and a fingerprint for a day. Not built |
| Receipts inside the delta, found among a new leader's pending deltas | They would go into backups, and a checkpoint at the wrong moment drops them. Not built |
| Receipts sent beside the log | Their absence would prove nothing |
| **Receipts in the entry, kept in memory by every replica, and a fence by term** | Chosen |

Each attempt has a ticket: an id, the last term in which it may run, and an entry that was committed before it was made. The forwarder has the last two from an earlier reply.
If the attempt writes, its entry carries the id and the abbreviated response. An attempt that goes unanswered is followed by an inquiry, which runs nothing. The leader gives the response,
or proves the attempt void, and then the call starts afresh. So no call ever has two attempts in doubt. Package `multiraft/receipts` lists what the proof needs.

| Choice | Why |
|---|---|
| A leader turns back a ticket for an earlier term | Otherwise an attempt that was delayed in a socket could run once its node leads again. It costs a round trip for a node's first call to a database |
| A ticket for another leader than the last is good for one term more | Or every call that waited for an election would go round twice |
| In the ticket's own term, the leader remembers the id and refuses it | A term has one leader in one process, so memory is enough. That covers a cut link |
| One ring of 8 MiB for all groups | Quiet groups cost nothing. It remembers the highest serial that it has dropped, so a stale ticket still gets a proof |
| A replica that skipped entries says that it does not know | It has them only as a file. Reading the log instead would cover a restart, and was not built |

**Cost.** 0.3 ± 1.2 µs of a write's 160, at 22,000/s with half of the writes keyed, [switched within one run](../measurements/cost-of-a-write.md#measuring-a-microsecond-on-a-busy-machine).

Two kills at 15,000/s, in memory and at a tenth of the size, left no call unknown or refused. That run was ended before its audit.

**Tests.** `sim.TestInquiriesTellTheTruth` holds the cluster to each answer through the simulator's faults: 3,000 seeds gave 52,874 "applied" and 210 "absent", and none was false.
`faults.TestWritesInFlightOutliveTheirLeader` kills a leader under eight clients. With tickets off it found no kill without an unknown outcome in two minutes.
