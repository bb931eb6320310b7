# Month end: what was tried for speed

The figures to quote are in [docs/performance.md](../../docs/performance.md), from a quiet machine. Those here come
from a 32-core virtual machine on which other work ran all the time; one binary's CPU per write varied by up
to half within the hour. They are short runs, compared only with their neighbours, and those marked † stopped
before the audit. *Full size* is the benchmark's 400 busy databases at 8 GB; *small* is a quarter or a tenth.

This file ends at `4f32309`. [tail-latency.md](tail-latency.md) and [little-memory.md](little-memory.md) go on from there.

## The start

Tag `baseline` (`b1bc904`) is the first commit that did the whole job. Just before it, with 6,000 databases at a
quarter of the size, it held 5,000/s (p99 41 ms, 462 µs a write, 177 syncs/s of 16 entries) and missed 10,000/s
(p99 183 ms). At 15,000/s it acknowledged 14,020, at 294 µs, 117 syncs/s and 58 entries a sync. The audit passed.

Its profile was flat: SQL 28%, net/http 15%, the engine 12%, files 8%, Go's scheduler and monitor 6%.

## In order

| Step | Before | After | Kept |
|---|---|---|---|
| [An epoll front door](front-door.md), and [cached call shapes](decoding-calls.md) | 288 µs at 15,000/s | 195 µs at 18,000/s (small) | Yes |
| Huge pages | 330 µs, 14,598/s of 18,000† | 307 µs, 15,799/s† | Yes |
| `SCHED_BATCH` on top | | 260 µs, 17,562/s† | **No**: see below |
| Checkpoints in even laps, written back in slices | 30,000 to 70,000 writes/s to the disk, in bursts | log syncs a steady 5 to 8 ms | Yes |
| Gathering calls, full size, 22,000/s | 212 µs, over 1% refused† | 178 µs, p99 164 ms† | Yes |
| The same at 28,000/s | 193 µs, 25,422/s† | 162 µs, 27,569/s† | |
| A heap that may grow while it is affordable | a collection of 80 ms every 2.5 s | not measured alone | Yes |

**Memory is the bottleneck.** A random read of memory took 430 to 620 ns on the machine measured, in 4 KiB pages, and 190
to 280 ns in huge ones. A node visits each of 240 databases every few tens of milliseconds, so nearly everything
that it touches is cold. This is why the same write costs 460 µs at 5,000/s and 160 at 28,000/s, why a larger
SQLite cache was slower ([posting-cost.md](../measurements/posting-cost.md)), and why batching by database pays.

**`SCHED_BATCH` was a wrong turn** (`a48c884`). Without wake-up preemption the CPU per write fell, and we kept it for
a while. Then we measured how long the loop took to act on a finished sync: 16 ms with it, 5.6 without. It
saved CPU only by making every stage wait, and a call passes six. At 24,000/s, full size, with gathering†:

| | CPU, µs | p50, ms | Syncs/s | Seal to done, ms |
|---|---|---|---|---|
| **Two Ps, normal scheduling** | 161 | 47 | 139 | 5.6 |
| Two Ps, `SCHED_BATCH` | 166 | 58–64 | 57 | 15.7 |
| One P, normal | 163 | 72–219 | 49 | 16.5 |
| One P, `SCHED_BATCH` | 170 | 73 | 51 | 17.1 |

The lesson became *gathering*: if a call must wait for batching, let it wait once, in its database's queue, where
the wait merges pages, entries and cache misses; keep the rounds short.

**The first checkpoint policy** synced a file when it held back a quarter of the log. All 240 busy files got there
together. A random UUID index makes about one page per posting that no later posting shares, so only a long
interval saves writes: the log's default limit went from 2 to 4 GiB, and files now take turns over a minute.

**Small data misled us.** With a quarter of the rows the cluster acknowledged 37,000/s within an hour of first
running. At full size the same code managed 16,000.

## Rival designs

Commit `7679462` has them all, behind an environment variable; the next one removes them. Each row is 8 s on 400
small databases, audited, alternating with the others.

| At 20,000/s | CPU, µs a write | p99, ms | Syncs/s a node | Bytes written a write |
|---|---|---|---|---|
| **Kept**: 5 ms rounds when busy, lazy files, gathering | 183, 181, 175 | 141, 124, 154 | 167–174 | 12,100–14,700 |
| Rounds never paced | 217, 199, 207 | 130, 61, 83 | 896–1,249 | 12,100–15,200 |
| Eager files: every dirty one flushed each 50 ms | 200, 189, 181 | 136, 112, 74 | 178–183 | 39,200–41,800 |
| No gathering | 177, 187 | 80, 93 | 163–167 | 13,500–14,900 |

- Unpaced rounds are quicker while there is CPU, but cost 14% more of it and up to seven times the syncs.
- Rounds that are always 5 ms are the same under load, but starve a lone client that waits for each reply: its
  busiest node made 60 syncs/s with them, and 1,050 without.
- Eager files cost less CPU than we expected, and three times the writes to the page cache.
- **On small data gathering gains nothing and costs latency.** It stays because at full size it does gain, and
  it now starts later, at 60% of the CPU rather than 50%.

| At 10,000/s | CPU, µs a write | p50, ms | p99, ms | Syncs/s a node |
|---|---|---|---|---|
| **One shared log** | 279, 249 | 24, 22 | 63, 50 | 182–187 |
| Also a write and a sync per group, in parallel | 302, 340 | 40, 51 | 77, 125 | 4,180–4,746 |

That is on a disk that syncs in 0.2 ms and many files at once. The rival is an emulation: it keeps the shared log
and adds each group's own write and sync. With a node's syncs serialised and padded to 2 ms, one run each, the
shared log held 15,000/s (p99 136 ms, 158 syncs/s), and the rival missed at 1,000/s (p99 602 ms).

## Idle

With 3,600 replicas asleep, a node used 1.2% of a CPU after we shortened the ping interval to 150 ms for quicker
failover. Nearly all of it was being woken. An idle node now pings every 400 ms and tells its peers so: 0.6%.

## Not tried

A head that keeps patches instead of page images ([posting-cost.md](../measurements/posting-cost.md)); a delta that can say "these
bytes moved", which would shrink the log but break idempotent replay; and followers that patch their file only at
its checkpoint.

## Where the microseconds go

Five seconds of `perf` on one node during a 10-minute run at 15,000/s, full size, at `a0da3da`. The run cost 209 µs
a write over all nodes, and this node was 39% idle.

| Share of the busy time | |
|---|---|
| 21% | SQLite itself, and what no other row has (by subtraction) |
| 16% | The engine: Raft, rounds, filling the log's batch |
| 14% | Patching and syncing files |
| 11% | SQLite's reads and writes of the head |
| 11% | Peer links, with decoding frames and forwarded calls |
| 10% | Turns: decoding, binding, keys, sealing the delta |
| 9% | The front door, most of it the kernel's TCP |
| 6% | Go's scheduler, monitor and collector |
| 2% | Writing the log |

That run held: p50 28 ms, p99 83.5 ms, nothing refused, no election, 144 syncs/s of 51 entries, 1,032 MB, audit
passed. Its worst 10 s had a p99 of 317 ms, and other tests shared the machine. The same workload on another machine
cost 305 µs a write and did not hold: see [tail-latency.md](tail-latency.md).
