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
