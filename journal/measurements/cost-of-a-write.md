# Where a write's CPU goes, and what prefetching can still save

**Problem.** 30,000 writes/s leave five CPUs 167 µs for each, and a write took 155. The floor is about 50. The gains of the changes here add up to about 10, so that gap stays.

## The profile

4e004ad, five secure nodes in memory, 400 databases at a tenth of the size, 30,000/s, on an EPYC whose other cores were busy. Floors are from [earlier experiments](../decisions/one-copy.md), or estimates.

| | µs | Floor |
|---|---|---|
| The kernel. In a like run, clients' sockets had 19, files 9 and links 4 | 39 | |
| SQLite and the C of the binding | 23 | 13 at four postings a turn |
| `pages`, with its hashes: about equal parts for sealing, lending and the replicas' patching | 19 | 9 |
| Go's runtime: copies 8, maps 3 | 20 | |
| TLS | 8 | 3 |
| `database`, `sqlite`, `hrana` | 8 | 4 |
| `fastpath`, `route` | 6 | |
| The engine, Raft, the log and the rest | 32 | |

Apart from copying and the kernel's wakings and clearing of pages, no function has over 3.5 µs. Where we looked, the samples fell on the first touch of some memory.

## Measuring a microsecond on a busy machine

Alternating runs differed by more than any one change. So each change got a switch, and all nodes set all switches from a hash of the clock, every 200 ms. Bursts and rounds were fixed at 40 and 4 ms,
so that the pace could not spend a gain. `perf`'s samples of 60 to 70 s at 22,000/s were then sorted by each switch. That times a dozen changes at once, each to ±0.9 µs of about 180.
Each figure is from one such run.

| Change | µs a write | |
|---|---|---|
| **`prefetch` asks for the first level, not the second** | -4.6 | Kept |
| **`fastpath` prefetches a connection and its TLS state while it serves the one before** | -1.8 | Kept |
| **SQLite's pages go to the first level too** | -1.7 as non-temporal, and the same within 0.4 as ordinary | Kept, as ordinary |
| **A checkpoint prefetches patches across blocks** | +0.5 with the old hint, -1.4 with the new | Kept |
| A turn prefetches its tenant's own structures; and small parts of statements | -0.5 each | Kept, though within the noise |
| A head reuses a turn's frames without the pool | -0.6, +0.2 | No |
| Prefetching the next loan; inner pages of indexes; replies; the router's call; the queue of deltas; freed buffers | -0.3 to +2.8 | No: the wait only moves into the prefetch |
| Non-temporal hints for bodies, TLS, patches and buffers | -1.5 to +1.0 | No |
| No comparison of a page that is dirty already | -0.4 | No |
| No search for moved bytes unless a block has lost some | +0.3, and deltas 2.5% larger | No |

**The wrong guess** was that pages streaming through the cache evict everything else, because non-temporal hints gained 3.8 µs at first. They gained it by reaching the first level.
The second had been [chosen on another processor](../decisions/cold-memory.md), and the first was not timed there.

Not timed by themselves, with what their functions had in the profile: tags in the dictionary of moved bytes (2.9 µs), a search for the baton only where it can be (0.6), and counting scanned rows without a crossing (0.3).

**Short rounds for everyone.** At 30,000/s, in turn on one cluster, the [rounds that transactions get](interactive-rate.md) took p50 from 34, 30 and 31 ms to 25, 22 and 24.
But p99 was 100, 86 and 88 against 84, 79 and 205, and a write took 7 µs more. Not kept.

**Not built.** One SQLite transaction for a whole turn would save about half of the 8 µs that journalling, copying and adopting pages take, but a failed call would run its turn again.
Abbreviated replies between nodes would save about 1.

## The port, routing and links, line by line

At bbdd1d78 these took 49 µs of a write at 30,000/s, against a floor of 14 without TLS. We charged each sample to the innermost line of ours on its stack, hoping for a few large ones.
There are none. The kernel has 17, of which 5 are loopback's receiving end. AES has 4, clients' new handshakes up to 2, copies 4 and checksums 1. The other 20 lie on over a hundred lines, none above 0.6, nearly all first touches.

Old and new then ran as nodes of one cluster: five secure nodes in memory, 400 databases, 24,000/s, one profile of 25 s.

| Change | µs a write | |
|---|---|---|
| **The port keeps a client's address beside its state, prefetches a reply, and checks headers eight bytes at a time** | -1.0 together. Their lines had 0.5, 0.7 and 0.6 | Kept |
| **Links share their three buffers for frames**, so that all but the first link find them in the cache | Copies 2.1 to 1.5 | Kept. An idle link also holds none |
| One copy of each node's name, and of a token's issuer | -0.3, within the noise | No |

Not built: compressing forwarded calls. The bytes on the links cost about 7 µs in all, a third of them are deltas, and the quickest compressors take as long for a byte as AES does.
What would remove 10 µs is not to forward at all, which [our own client](../../docs/guides/application.md#go) does, and a plain load balancer cannot.

## The other ways in

Three nodes on that machine, 64 clients that each wait for their answer (two for the last row), 2 s each, once. µs of CPU a call, over all nodes.

| | Pipeline | WebSocket | Cursor |
|---|---|---|---|
| One `UPDATE` | 120 | 204 | 238 |
| One row | 81 | 137 | 133 |
| 50 rows, 10 kB | 120 | 185 | 190 |
| 50,000 rows, 10 MB | 63,000 | 84,000 | 59,000 |

A fifth of the socket's own samples were in checking the leader's JSON again, to find where an answer ends. A lone answer is now cut out from both ends (`hrana.SplitAround`): 4 µs for 200 rows, against 46.
Afterwards a socket's four figures were 204, 147, 167 and 60,000, and a pipeline's 113, 96, 115 and 87,000, so the last row is mostly noise.
The rest of the gap is three goroutines and a write for each call, where the fast path has one loop.
