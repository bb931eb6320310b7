# Month end on robbed cores

A rented machine gives a process about three quarters of its core. To get the same misses on one machine, a process of the highest priority takes a quarter of each reference node's CPU, in bursts of up to 8 ms, from the end of the import.
Such nodes are called *robbed* here. [The earlier tables](where-the-time-goes.md) are of whole cores.

## Before the work on speed, at 26ee1cc3

**The nodes compute, and what is left of their cores is 5%.** A write costs 4.6 times its limit, and the typical one takes 23 times as long as it must. A start is limited by the CPU too, and not by the disk.

    flotilla bench month-end --reference --secure --warm-up 20s --phases steady@15000/200s,kill@15000/10s,begin@15000/30s

One audited run at full size (6,000 databases, 8,250 MB) on an EPYC machine of 32 cores, whose host took 0.9% of the nodes' CPUs. Builds ran on eight other cores.
`perf` sampled the nodes' CPUs 149 times a second, `scripts/profile.py` sorted the stacks, and the kernel's counts split the idle time.

| | Steady | The 20 s after a killed node's return | The first 5 s of `begin` |
|---|---|---|---|
| Acknowledged a second. The limit is 75,000 | 14,994 | about 15,000 | about 11,000 |
| The typical write, and the slowest 1%, ms. The limit is 2 | 47, 132 | about 80; 305 in the worst 10 s | 1,300, failed |
| CPU for a write over all nodes, µs. The limit is 50 | 231 | 226 | 334 |
| **Computing**, % of the nodes' time | 52.2 | 53.1 | 53.1 |
| **Sending** | 12.9 | 13.4 | 11.3 |
| **On disk**: the kernel's work for files | 3.6 | 3.9 | 8.3 |
| **Waiting** for the core, which was taken away | 26.1 | 26.2 | 25.5 |
| **Waiting**: idle. In the steady phase three quarters of it had the disk at work | 5.2 | 3.4 | 1.9 |
| The idlest node and the busiest, % idle | 7.5, 4.1 | 9.3, 1.4 | 2.6, 1.2 |

| µs a write | Steady | After the return | `begin` |
|---|---|---|---|
| SQLite and its C | 35.9 | 34.3 | 45.4 |
| Lending it pages | 13.8 | 11.7 | 55.6 |
| Sealing; the rest of the turn | 8.7; 32.9 | 7.9; 29.6 | 8.4; 40.5 |
| Checkpoints and standing by; the kernel's files | 22.1; 12.1 | 29.3; 13.0 | 10.4; 37.5 |
| Engine, Raft, log | 25.5 | 28.1 | 15.3 |
| HTTP and tokens; routing | 11.7; 11.7 | 13.0; 10.8 | 10.6; 13.7 |
| Clients' sockets; their TLS | 19.6; 7.0 | 20.1; 11.2 | 14.6; 24.4 |
| Links | 16.3 | 13.4 | 12.3 |
| Collector; schedulers and the rest | 0.6; 10.9 | 0.9; 11.5 | 0.2; 41.2 |

The limits are [the earlier ones](where-the-time-goes.md#how-the-limits-were-counted), for three quarters of five cores. The load is an open loop, so all nodes end a phase together, and their idle time stands for the tail.
The import took 77 s, with the making of its seeds: half of the databases were in after about 11 s, and 90% after 21. The last 400 hold 97% of the bytes.

### Why the last were last

- **Steady:** no node stands out, and the worst 10 s had a p99 of 245. With 5% to spare, each burst that is taken away is worked off slowly, and a write meets one at each of its stages.
- **A kill:** its busy databases wrote again after 668 ms, and the worst 10 s had a p99 of 237. **The return was worse than the kill,** and p99 held only from 46 s after it. The four others ran all the turns on full cores, while the fifth idled for 9%.
- **`begin`:** 2,215 writes were refused and 21,284 dropped, over 10 s. Pages from files, the kernel's files, switching between threads and handshakes took 159 µs a write, against 44 in the steady phase.

So each node must be given less to do, and a write fewer places at which to wait.

## After it

**The nodes still compute, and every steady bar is missed.** A write's CPU fell by [about 4%](../decisions/dropped-prefetches.md) at a fixed pace and a small size, against an aim of 20, and no fall shows at full size. [Shorter rounds](../decisions/cell-pace.md) took a fifth from its wait at a smaller size.
A sudden start on used firms [no longer fails writes](../decisions/sleeping-pages.md#results) where the nodes hold the load. A kill [still misses](../decisions/failover-on-short-cores.md).

### Against 94e788b1

The two ran alternately at full size on another machine of 32 cores, and all six audits passed. The host took nothing from the nodes' CPUs, but for †: 1.7% there, and the machine's CPUs waited for 507 s in all.
d1033cdf still had [two changes that were then undone](five-machines-of-0.3.md#the-builds-side-by-side), both of which act after a kill. **So its rows on the kill are not of the present build.** The firms had about two and a half minutes of load before `begin`, and not five.

    flotilla bench month-end --reference --secure --warm-up 15s --phases steady@15000/45s,kill@15000/10s,begin@15000/20s,steady@30000/10s,steady@40000/20s

| | 94e788b1 | d1033cdf | Bar |
|---|---|---|---|
| Robbed, steady: p50, ms | 33, 33†, 28 | 29, 29, 22 | |
| p99 | 129, 92†, 72 | **118, 106**, 58 | 60 |
| Refused | 0, 0†, 0 | 7, 23, 0 | |
| Robbed, `begin`: failed | 25,877, 49,572†, 3,511 | 0, 0, 0 | None |
| Every 10 s holds from, s | never, never†, 6 | 1, 1, 1 | 5 |
| Robbed, a kill: writes again, ms | 597, 814†, 719 | **584**, 299, **311** | 300 |
| p99 of the worst 10 s, with the node's return | 215, failed†, 276 | **failed, failed, 216** | 150 |
| Refused | 0, 10,100†, 0 | 4,348, 6,770, 5 | |
| Whole cores, 30,000/s: p99 | 283, failed†, 96 | 206, 116, 173 | |
| Refused | 0, 16,073†, 0 | 835, 0, 565 | |
| 40,000/s: acknowledged a second | 34,206, 17,679†, 39,781 | 35,707, 39,894, 39,050 | |
| CPU for a write, µs | 144, 263†, 121 | **137, 120, 124** | 0.8 of the old |

**Near its limit the new build refuses where the old one queued,** in a few writes of the steady phase, at 30,000/s, and by the thousand when a killed node returns. That was not traced.
The suspects are the two undone changes, and the short rounds, which move the waiting into the very line whose length decides on refusals.

### Where the time goes now

This is the first table's steady phase again, for 55 s at dfe535af. It passed its audit, and the host took 0.2%. By then the machine had [become slower](#the-long-runs-missed-on-a-machine-that-had-become-slower), so it shows nodes past their limit, and does not compare the builds.

| | Steady |
|---|---|
| Acknowledged a second, of 15,000. The limit is 75,000 | 13,070 |
| The typical write, and the slowest 1%, ms. The limit is 2 | 133, refused |
| CPU for an acknowledged write, refusals included, µs. The limit is 50 | 280 |
| **Computing**, % of the nodes' time; of that, the turn; HTTP, routing and schedulers | 53.4; 25.3; 14.5 |
| **Sending**; **on disk** | 14.7; 3.7 |
| **Waiting** for the core; idle, nearly all with the disk at work | 26.2; 2.1 |
| The idlest node and the busiest, % idle | 3.3, 1.5 |

No node was last: all were full. What stands in the way is that a write costs four times its limit, [in no one place](counting-a-write.md), so a robbed node has about 5% to spare on a fast day, and none on a slow one.

### The long runs missed, on a machine that had become slower

Ten robbed minutes with backup were begun on the first machine, at e88c968a. **They refused 13% of the writes,** and were ended after 500 s, unaudited. The host took nothing. A second run, at dfe535af, was no better in its first 90 s.
So four clusters of three robbed nodes ran there at once, each with 9,000 writes a second for 75 s on 240 busy firms of full size. All passed their audits.

| | 26ee1cc3 | With backup | dfe535af | With backup |
|---|---|---|---|---|
| p50, ms | 208 | 221 | 91 | 126 |
| Refused, of 675,000 | 69,150 | 95,515 | 35,473 | 47,458 |

The old build, which had held that load two hours earlier, now failed worse than the new. The four also slowed each other, so this does not say how much slower the machine was, nor why.
**Refusing makes robbed nodes slower still:** the port, routing and the schedulers then took about 60 µs a write in the long run, against 34 in the first table. 30,000 a second with backup was run only [on three nodes](../decisions/backup-beside-the-load.md#the-bars-are-not-shown), and missed.

### What it costs elsewhere

94e788b1 and d1033cdf ran alternately on another machine of 32 cores, whose host took under 0.5%. Three secure reference nodes had a tenth of the size, and each rate ran for 15 s. All audits passed.

| p50; p99, ms | 94e788b1 | d1033cdf |
|---|---|---|
| 600 writes/s, which stands for 1,000 | 3.2, 3.2, 3.2; 12, 8.4, 8.3 | 2.9, 3.0, 3.0; 8.3, 8.1, 8.2 |
| 3,000 | 4.6, 4.2, 4.2; 19, 9.2, 8.8 | 3.8, 3.9, 3.9; 6.8, 7.4, 7.1 |
| 300 interactive transactions | 7.7, 7.9, 7.6; 20, 15, 14 | 6.8, 7.5, 7.4; 13, 14, 13 |
| 1,000 | 11.3, 10.6, 10.4; 38, 25, 21 | 9.6, 10.4, 9.9; 23, 22, 21 |
| 15,000 reads | 1.2, 1.3, 1.2; 3.9, 4.1, 3.2 | 1.1, 1.2, 1.2; 2.7, 3.1, 3.3 |
| 60,000 writes on five nodes of four CPUs, in memory | 6.0, 6.3, 5.8; 15, 15, 13 | 9.0, 5.7, 5.9; **237**, 13, 13 |

The run with 237 was the one in which the machine's CPUs waited longest for their host, 15 s. The wide shape was left out there by a slip. It has only [single pairs](../decisions/cell-pace.md#what-it-costs-elsewhere), in which it was no worse.
