# A million databases on five nodes

A million databases are 600,000 replicas a node. The bars: filled at 1,500 a second; idle under 2% CPU and 1.5 GB a node; no node
taken for down, also after a pause of one; status within 1 s; with a node killed, a sleeping database's first write within 1 s and
15,000 writes/s on 400 busy ones; with all killed, a write within 30 s; a migration within 10 minutes.

d1d15c9 collapsed between 170,000 and 240,000 replicas a node, because its loop visited every group whenever a peer's state changed.
That had been mended. What was left: a sleeping replica took 3.4 KB, or 2 GB in all, and the janitor, the keeper and status each made
lists of all replicas.

## Dormant replicas

| Option | A sleeping replica | Verdict |
|---|---|---|
| Pack the structs, and move a leader's knowledge of its followers out of them | About 2.8 KB, by counting fields | Not built: over the bar, and the collector would still visit some 15 million objects |
| Also drop a sleeping leader's `RawNode` | About 2.1 KB, likewise | Not built, for the same reasons |
| Keep only the log's stream and a small record, and have a leader campaign again on first use | 0.6 KB | Not built: every first call, and every database of a migration, would pay for an election |
| **The same, but the leader goes on in its term** | 0.6 KB | Chosen |

A node keeps 16,384 replicas loaded, so a fleet of up to 27,000 on five nodes never meets any of this. Beyond that, a replica whose log
is all committed and checkpointed becomes *dormant* (`multiraft/dormant.go`). Its base record already has its configuration and describes
its file, and is decoded when somebody asks. Status, the census and news of a peer do not load it; any call or message does, with no I/O.
A start loads only the first 16,384 too.

etcd/raft cannot be started as a leader. So a new `RawNode` is shown the log without its last entry, and is told the votes and
acknowledgements that the old one had; the empty entry that it adds on winning stands in for the last (`multiraft/resume.go`).

**The trap in that**, found by reading Raft's source: a `RawNode` numbers its read checks from one. A late answer to the old one's first check
would confirm the new one's first read, in the same term, perhaps at a deposed leader. So a resumed leader adds an epoch to each heartbeat's
context, which followers echo, and ignores any other. `TestALateAnswerConfirmsNoReadOfALeaderThatHasResumed` has the case.

`sim.TestStormsOverDormantReplicas` runs the simulator's storms on nodes that keep nothing loaded, and compares each dormant replica's status
with what it said before.

A stop does not hand over dormant leaderships: their followers elect on first use, as after a failure. It loads only the replicas whose file
must be folded, or for which no majority has vouched.

## The other changes

| Change | Why | What it gave |
|---|---|---|
| The janitor sweeps 4,096 replicas a turn, or 512 under load (bb1717e) | It held every replica's status and row at once | A bound; not measured alone |
| The keeper plans with 512 quiet groups of each kind, and all others (a311bc5) | It described all that it minds in each round, and then rested 20 µs a replica: 12 s for 32 moves | A bound; not measured alone |
| Status counts each database at its first voter too, and so needs no list while leaders change; its sums outlast a node going down, and are kept up in the background (a311bc5) | Any election made it list a shard, and ask every node for every replica | Just after a kill: 3.1 s at 100,000 before, 0.33 s at 300,000 after, on different machines. The first status after filling 100,000: 0.26 s, then 0.03 s |
| A reservation creates the serial's table only if it is missing (bf236c2) | `CREATE TABLE IF NOT EXISTS` had the shard compile every statement anew | SQLite fell from 21% of a filling node's CPU to 4% |
| A migration speeds up after each 8,000 databases (a3ac84d) | A million took at least 42 minutes at 400 a second | 645 a second over its first 100 s, on six crowded CPUs |
| Beyond 8,192 open files, idle ones are checkpointed at full pace | While anything is written only four a second were, and that migration left some 40,000 replicas a node loaded | Nothing alone: 46,000 were loaded at the end, since a busy node runs two at a time. So they now count as urgent, and a migration slows down while its node has over 8,000 |

## Figures

One run of each, side by side on a 32-core machine that they filled: empty databases on tmpfs, TLS between nodes, each node told that it has 3 GiB.
Before is 68e5b19, and after is a3ac84d. Nodes have one CPU, but the million was filled on three each and then restarted on one. Memory is the median node's
anonymous memory. All three runs were cut off after eight minutes, which is why cells are empty.

![Memory, and the time to a first write, against the number of databases](../plots/a-million-databases.svg)

| | Before: 100,000 | 300,000 | After: 100,000 | 300,000 | 1,000,000 | At a million |
|---|---|---|---|---|---|---|
| Creations a second | 727 | 678 | 962 | 870 | 2,452, on three CPUs | **Missed** on one CPU |
| CPU for one, over all nodes, ms | 5.8 | 6.3 | 4.4 | 4.9 | 4.5 | Does not grow |
| Memory as the filling ends, MB | 615 | 1,223 | 372 | 638 | 1,195 | Met; the highest node had 1,242 |
| Memory 20 to 30 s later, MB | 379 | | 234 | 387 | | |
| CPU then, % | 7.5 | | 0.8 | **3.2** | | Not measured; missed at 300,000 |
| Nodes taken for down while filling | 0 | 0 | 0 | 0 | 0 | Met |
| By the others, in the 10 s after one was paused for 3 s | | | | 0 | | Not measured |
| Status, s | 0.26 | | 0.03 | 0.03 | 0.06 | Met |
| One killed: status, s | | | | 0.33, 0.58 | | Not measured |
| One killed: the slowest of 200 first writes, ms | | | | 111 | | Not measured |
| All killed: first write, s | | | | 3.2 | 9.7 | Met |
| The next 200 first writes: median; slowest, ms | | | | 83; 482 | 167; 1,416 | |

**The migration misses its bar.** 100,000 took just over 150 s on six crowded CPUs, at 3.3 to 4.3 ms of CPU each over all nodes, and in that run nodes took each other for down 24
times. Five CPUs would need 11 to 14 minutes for a million if they did nothing else. The largest parts are SQLite and the collector.
With urgent checkpoints and the slowing down (f621766), 45,000 took 59 s on a CPU a node, with no node taken for down, 462 MB a node, and about 11,000 files
open at the end. That run is too small to show that the pile stays bounded.

**Under load**, only at 116,000 databases, on a CPU a node of a crowded machine: 400 busy ones, at a tenth of their size, kept 15,000 writes/s through a kill. But p99 by 5 s was
410, 203, 144, 244, 170, 113 and 92 ms, and had been 194 ms before the kill, so the bar of 150 ms was missed. The slowest of 200 first writes took 717 ms, and status 0.3 s. The run
was cut off before its audit. While the node caught up afterwards, on shared CPUs, two calls for status took 1.4 and **13 s**; the cause was not found.

**A wrong guess**: that filling would be quick once nothing grew. The profile of a creation is flat: six HTTP calls between nodes, three transactions on the directory,
three directories and an election. On a less crowded machine one CPU a node gave 1,160 to 1,390 a second. Sending foundings and publications in batches is the
next thing to try.

## What still grows

- After all nodes restart, every group elects a leader, up to 2,000 a second a node. That takes most of the CPU for a while, and first writes wait behind it.
- Status still lists a shard whose databases do not add up for another reason than leadership: a creation or a move in flight, or a damaged replica.
- The keeper reads every status once in 50 µs a replica while anything changes. So on a node of 600,000, a database that has become busy may wait 30 s to be balanced.
- The backup's saver lists every replica at each scan, and keeps a record of each. Nothing here was measured with backup on.
- A stop exchanges the ends of all logs in one message, and loads every replica whose file is not plain. One of 60,000 replicas took 2.0 s, and was clean.
- Rebuilding a node has not been measured beyond 100,000.
