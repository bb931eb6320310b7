# What an entry costs

**The problem.** With all 6,000 databases active, each write is an entry of its own. The engine, Raft and the log then took two fifths of the CPU, and the shape missed 150 ms at 15,000/s.

All figures are µs a write over five nodes of one CPU, in memory, at `--scale 0.1`, on a virtual machine whose other CPUs were busy. They come from `perf`, and the runs were not audited.

## The budget

At b1e75bd, and in the last column with the changes below. The floor is that of [a program with one thread a node](../decisions/polled-loop.md#the-problem), no TLS and no allocation.

| | 30,000/s, secure | Wide, 15,000/s | Wide, after |
|---|---|---|---|
| SQL and sealing | 52 | 79 | 84 |
| Applying and checkpoints | 9 | 17 | 10 † |
| Client port and tokens; of that the kernel | 38; 19 | 33; 21 | 29; 22 |
| Routing and queues | 11 | 18 | 19 |
| Links | 9 | 13 | 17 |
| Frames' codec | 2 | 8 | 6 |
| etcd/raft | 7 | 41 | 35 |
| Engine | 5 | 25 | 26, of which 8 prefetching |
| Log | 7 | 21 | 16 |
| Ticks, and surveys of the files | 2 | 11 | 4 |
| Threads and the host | 9 | 23 | 30 ‡ |
| Collector, control plane, the rest | 3 | 11 | 8 † |
| **All** | **153** | **299** | **282** |
| All but the first two rows; its floor | 92; 14 | 203; 19 | 188; 19 |

† No collection and hardly a checkpoint fell into that profile. ‡ Leaders were being balanced, for which the keeper lists its groups.

**The sums mislead, since the pace spends what is saved on shorter rounds.** Links and threads grew by just that. The five rows from the codec to the ticks fell from 106 to 87.
About 15 µs of each wide column is the kernel clearing fresh memory, in a process that is still growing.

At 30,000/s four writes share an entry, and these five rows are only 23 µs. The port is then the largest cost after SQL, and half of it is one `send` and one `recv` for each call.

## Kept

- **A lone write causes no heartbeat.** A leader resends once a follower has owed an answer for 100 ms. But it counted from the follower's last answer, which was as old as the last write.
  So every tick that met a write in flight sent heartbeats, and then appends. A busy node now counts from the proposal. It announces a commit after 2.5 s instead of 0.75, and
  a write that is on time does not end the leader's nap (`multiraft/nap.go`). Ticks fell from 5.1 to 1.7, and Raft from 35 to 31, between two runs with rounds of 4 ms.
  A quiet node keeps the early heartbeat, which mends a loss sooner.
- **Entries that all replicas have are dropped at once.** Eight were kept in every group, and were cold by the time they were freed. An append's unused `Reject` now tells the follower that all are level.
  With the item above, the live heap fell from 125 to 85 MB, and marking from 114–132 ms to 83–102.
- **Prefetching, breadth first** (`multiraft/warm.go`). Switched every half second under one load, the three rows Raft, engine and log were 74.2 without, 69.1 with it before frames only,
  72.2 before the round's steps only, and 67.5 with both. That includes the prefetches. It was with `PREFETCHT1`, which has since been replaced by `T0`.
- **Frames and their messages are used again.** They were 175 of 1,110 MB allocated. Raft keeps one pointer of a message, its sender, so that alone is allocated anew. Not timed by itself.
- **The latest term of a stream is beside it**, and no longer read from the end of its index. Not timed by itself.

**The wrong guess** was that only the first step of a write meets cold memory. Prefetching for proposals and appends alone gained 3 µs, about as little as [the last time](../decisions/cold-memory.md#what-did-not-pay).
By the time an acknowledgement comes, a few milliseconds of SQL have emptied the caches again.

## What is left

A node allocated 13 kB a write, over a third of it in Raft's messages, where every field is a pointer. Raft's maps, which a plan cannot follow, cost a leader some 5 µs. No single function of the rest is over 2 µs.
Short of [a path around Raft](../decisions/steady-replicas.md), which came later, only fewer entries would help, and that takes a second of latency in this shape.

Calls of the native and serverless clients still go through `net/http`, for 20 to 33 µs more. The guard on the native client's transactions counts every call of a connection from its first bytes,
so serving only its plain calls on the fast path would mislead that guard. Moving it there whole was not tried.

## Elections that fed themselves

On a crowded machine the wide shape once fell into elections for as long as the load lasted. We reproduced the flapping, though not its lasting: with four busy loops on each node's CPU for 6 s,
peers were taken for down 21 times, each for under 0.7 s, and there were 348 elections. Each false alarm has every active group campaign and start cold, which silences the next node.

A node now remembers the longest silence from which a busy peer has come back by itself, and gives all peers twice that, fading by 50 ms a second (`peers/patience.go`).
Under two bursts of seven loops for 4 s, and two loops throughout, there were 10 false alarms, and 2 and 47 elections. The ten seconds after each had none and one. The two runs differ in more than this rule.

The price: a node that freezes within seconds of such a stall is noticed after up to 3 s. One that dies breaks its links, and is noticed at once.
