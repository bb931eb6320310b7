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
