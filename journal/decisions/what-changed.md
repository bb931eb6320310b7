# The loop's work follows what changed

**The problem.** A quiet group cost nothing until somebody asked about the node. Every verdict of `flotilla status`, and so every scrape of `/metrics`, had each node describe all
its groups in one round. An experiment that switched those verdicts off lowered p99 at 15,000 writes/s from 42 to 45 ms to 24 to 38. Every change in a peer visited all groups too.
At 170,000 replicas a node that took so long that the node was taken for down, which had the others do the same, and the cell never recovered.

| For those who ask | Why not |
|---|---|
| A copy of every status, kept up to date off the loop | Some 400 bytes with pointers for each replica, and each verdict would still read them all on the same CPU |
| Only cut the scan into slices | It bounds the stall, and leaves the cost. Kept for those who need a whole list |
| **The engine lists the groups that changed, and the survey keeps sums from that list** | Chosen. Replicas that add the same to the tally share a class, so 16 bytes without a pointer are kept of each |

For a peer's changes, an index by peer was the first idea. It gains nothing: in a cell of five, half of a node's groups have a replica on any one peer. So groups in use are told at once,
and a sweep tells the rest, 256 in a round (`multiraft/sweep.go`). News that comes meanwhile is merged, and starts the sweep over.

A list of changes is only as good as the places that add to it. So the simulator keeps books from that list alone, and compares them with the truth every 16 rounds of every seed.
It found two places where the running counts went stale: a file that a copy replaces, and a leader that is forgotten for a pre-vote.

| 30,000 quiet replicas, engines in one process, three times | Before | After |
|---|---|---|
| The round in which a link breaks | 29, 27, 27 ms | 0.42, 0.38, 0.21 ms |
| `Stats` after it | 5.1, 5.0, 4.8 ms | 5, 6, 2 µs |

**What still lists every group,** in slices of 256: the keeper when its cell has changed, which then rests 20 µs a replica; the janitor's sweep; backup's saver; and a verdict whose
tallies do not add up, as during a failover. A busy cell therefore keeps a scrape's verdict for 7 s, not 2. A stop looks at all groups in each tick. A million databases have not been run.

## CPU of a write

In a profile of month end at 15,000/s, rounds took 22% of a node's CPU and decoding frames 2%. Raft's `Step` and `Ready` were 7 of those, and listing groups 1.2. No function had 0.8% to itself, and the
first places went to those that touch a group's memory first. So the cost is by the visit, and an earlier attempt to prefetch gained nothing. With 3,000 groups that are each written once a second, ticks
took another 3.7%: a leader was ticked five times while it waited to announce a commit.

| Change | What it removes |
|---|---|
| A leader that owes only that announcement naps until it is due | Four of about seven ticks for each such write |
| A busy node announces after 750 ms, not 250 | At 2.5 writes a second to a group, 15% of the writes need an announcement, not 54% (computed) |
| No pass over a group after a sync that frees nothing, or after an apply; one message for all proposals | About five idle passes and five allocations of a write |
| A busy leader confirms a read with its quicker follower, and asks the other after 12 ms | Two of a check's four messages. A read waits 12 ms longer, once, when that follower stalls |

These were counted, and not timed one by one: each is smaller than the spread between two runs. All of this page together, from `d97d873`, on a 32-core machine with five nodes, data in memory, scale 0.1,
15,000/s, alternately. The host kept the CPUs waiting during the first run before.

| | Before | After |
|---|---|---|
| Month end: p50; p99, ms | 36, 18, 13; 130, 55, 61 | 16, 16, 11; 48, 53, 32 |
| CPU, µs a write | 289, 284, 276 | 279, 280, 272 |
| Wide: p50; p99, ms | 154, 49, 31; ∞, 383, 184 | 36, 37, 15; 253, 365, 105 |
| CPU, µs a write | 326, 301, 293 | 296, 296, 278 |

The pace spends most of what is saved on shorter rounds, so the gain shows in latency. The engine is still far above the 24 µs that the network and the log need.

**Not built.** Raft's synchronous mode would save its storage messages, but there it counts the leader's own entry as durable on `Advance`. The two empty appends that it makes at each commit,
and that we drop, cannot be prevented from outside. A quiet replica is about 18 heap objects, or 65,000 a node, which is too few to be worth merging.
