# Where month end's time goes

## At bbdd1d78

**The nodes compute; they hardly wait.** A write costs 3.4 times its limit. The slowest calls are those that meet a garbage collection, and the nodes are alike to within a few points.

    flotilla bench month-end --reference --secure --warm-up 15s --phases steady@15000/60s,steady@25000/30s,steady@30000/30s

One audited run at full size (6,000 databases, 8,250 MB), on five reference nodes within one Xeon machine of 32 cores that ran little else.
`perf` sampled the nodes' CPUs 299 times a second, and `scripts/profile.py` sorted the stacks. The kernel's own counts split the idle time.

| | Import | 15,000/s | 25,000/s | 30,000/s |
|---|---|---|---|---|
| Took, or acknowledged a second | 57 s | 15,001 | 24,813 | 28,048; 6.5% refused |
| The limit | 8 s | 100,000 | 100,000 | 100,000 |
| Half, 90% and the last of the databases were in | about 10, 17 and 57 s | | | |
| The typical write, and the slowest 1%, ms. The limit is 2 | | 25, 67 | 63, 243 | 136, refused |
| CPU for a write over all nodes, µs. The limit is 50 | | 281 | 185 | 172 |
| **Computing**, % of the nodes' time | | 68.7 | 75.4 | 77.4 |
| **Sending** | | 11.6 | 13.3 | 15.9 |
| **On disk**: the kernel's work for files | | 3.8 | 2.7 | 2.9 |
| **Waiting**: idle, with a read or write of the disk under way | | 9.2 | 5.4 | 2.6 |
| **Waiting**: idle, for the next round | | 5.5 | 2.4 | 0.9 |
| The idlest node and the busiest, % idle | | 16.9, 15.0 | 9.0, 7.4 | 5.8, 2.8 |

The load is an open loop, so in a steady phase all nodes end together, and the last row stands for their tail. The two rows of waiting come from another count than the others, and the columns add up to 99%.

| µs a write | 15,000/s | 25,000/s | 30,000/s |
|---|---|---|---|
| SQLite and its C | 42.5 | 33.4 | 30.2 |
| Lending it pages | 18.0 | 13.7 | 12.3 |
| Sealing | 15.3 | 12.1 | 11.4 |
| The rest of the turn | 40.5 | 30.8 | 27.8 |
| Checkpoints and standing by; the kernel's files | 23.4; 12.8 | 12.6; 5.5 | 14.5; 5.1 |
| Engine, Raft, log | 46.3 | 20.7 | 14.0 |
| HTTP and tokens; routing | 12.4; 12.7 | 10.7; 9.2 | 10.8; 9.6 |
| Clients' sockets; their TLS | 12.9; 6.0 | 11.2; 5.6 | 11.8; 8.0 |
| Links | 19.7 | 10.1 | 8.6 |
| Collector; schedulers and the rest | 2.3; 15.6 | 2.0; 7.1 | 1.5; 6.0 |

### How the limits were counted

- **CPU.** Throwaway programs gave a floor of about 35 µs for [SQL and pages](../decisions/one-copy.md), and 14 for [sockets, links and the log](../decisions/polled-loop.md). Five CPUs at 50 µs make 100,000 writes a second.
- **Disk.** A replica must write 0.9 kB for a write, so five disks of 125 MiB/s allow 240,000 a second. They were at 27 to 57% of their caps.
- **Latency.** One write of the log takes 1 ms, on all replicas at once, and six hops over loopback and the SQL take under 1 ms more.
- **Import.** Its disks have no caps, and its nodes may use all CPUs. 8,250 MB are sent once and copied twice, at a guessed 3 GB/s for TLS and hashes. This limit is the roughest, and the import's time was not broken down.

### Why the last were last

- **The import's** last 400 databases hold 97% of the bytes: more work.
- **At 15,000/s**, the 16 seconds in which a node marked for 40 ms or more had a p99 of 58 to 181 ms. Of the other 44, 41 had 33 to 54.
  A collection is 60 to 90 ms of marking, some 20 of write barriers and 35 of sweeping, all within 400 ms, on a node with a sixth to spare. Raft makes 55% of the garbage, and checkpoints' plans 15%.
- **At 25,000/s** it is the same: 109 to 391 ms with that much marking, and mostly 69 to 140 without.
- **At 30,000/s** the CPUs are full. The worst seconds also had the arena's trimming (up to 170 ms of a node's second), and then clients' new TLS connections (as much again).
- **The typical write** waits for rounds, which the pace lengthens to save CPU, and not for the disk or the network.

So each node must be given less to do: the leader's turn first, which is half of all. The tail needs less garbage.

## At b5668889, after the cheaper turn, entry and checkpoint

**The nodes still compute, and a write now costs 2.5 to 2.9 times its limit at saturation.** That is about 0.8 of what it was, where the aim was 0.7. The typical write at 15,000/s takes half as long.

These ran at full size on reference nodes within an EPYC machine of 32 cores, alternating with bbdd1d78, in two series of three pairs. Every audit passed. So compare within this section, and not with the Xeon above.
The phases were short: 15 to 30 s at 15,000/s, 25 to 45 s at 30,000 and 20 s at 40,000. † marks runs in which the host kept the machine's CPUs waiting for over a minute in all.

| | bbdd1d78 | 5f0841ed | bbdd1d78 again | b5668889 |
|---|---|---|---|---|
| Import, s | 87, 52, 55 | 46, 45, 47 | 112†, 45, 55 | 53†, 51†, 46 |
| 15,000/s: p50, ms | 24, 24, 23 | 9.5, 13, 10 | | 12†, 13†, 13 |
| p99 | 84, 69, 62 | 21, 31, 26 | | 37†, 103†, 33 |
| 30,000/s: p50 | 102, 90, 81 | 37, 58, 32 | 251†, 85, 123 | 52†, 52†, 39 |
| p99 | refused, 449, 276 | 104, 373, 157 | refused†, 365, 2,376 | 150†, 173†, 123 |
| Acknowledged of 40,000/s | 18,849, 22,365, 27,686 | 39,759, 32,679, 38,455 | | 38,889†, 34,153†, 36,558 |
| µs a write at saturation: the old at 30,000/s, the new at 40,000 | 165, 158, 155 | 119, 150, 126 | 208†, 156, 161 | 124†, 145†, 134 |

In the second series the old build began at 30,000/s from sleeping databases, which is harder, and the new one came to that rate after a kill and a pause. At 40,000/s the new build refuses calls in all six runs, or misses its p99, and its CPU includes the refusals.

The last run, over 20 s at 30,000/s. The other two differ from it by about 1 µs at most in any part but the idle time.

| | µs a write | % of the nodes' time |
|---|---|---|
| **Computing** | 116.7 | 70.0 |
| SQLite; lending it pages; sealing; the rest of the turn | 29.1; 8.3; 7.7; 26.8 | |
| Checkpoints and standing by; engine, Raft and log | 10.4; 11.9 | |
| HTTP and tokens; routing; collector and schedulers | 8.8; 7.6; 6.1 | |
| **Sending**: clients' sockets; their TLS; links | 15.8; 6.7; 9.9 | 19.4 |
| **On disk** | 3.9 | 2.3 |
| **Waiting**: idle with the disk at work; for the next round | 13.9 together | 6.1; 1.6 |
| The idlest node and the busiest, % idle | | 9.8, 6.6 |

At this rate the pace still spends what is saved on shorter rounds, which is why the total is 153 µs and not 125.

### Faults at full size

One kill and one pause of 10 s in each run of b5668889, at 15,000/s. The kill came 36 s after the load began, and not after the three minutes that its bar allows.

| | Killed | Paused |
|---|---|---|
| Its busy databases wrote again, ms. The bars are 300 and 500 | **750†, 766†, 689** | 447†, **537†, 563** |
| p99 of the worst 10 s, from the fault until leaders were even | **489†, 241†, 231** | 114†, 129†, 108 |
| Leaders were even after, s | 31, 30, 29 | 16, 16, 16 |

[At a quarter of the size](../decisions/first-second.md) a kill took 163 to 264 ms in a settled cell, and 298 to 520 soon after a start. Heirs did not yet hold their pages so early, [and now do](../decisions/early-heirs.md).

A later series killed a node after 100 s of load, and did much better.
`bench month-end --reference --secure --warm-up 10s --phases steady@15000/80s,kill@15000/10s`, EPYC, alternating, all audited. The host disturbed the first run of bbdd1d78.

| | bbdd1d78 | c2d8c684 |
|---|---|---|
| Steady p50; p99, ms | 32.8, 22.1, 23.7; 200, 62.2, 66.6 | 10.3, 9.9, 10.2; 30.5, 25.1, 22.9 |
| Busy databases write again, ms | 774, 858, 562 | 231, 204, 340 |
| Worst 10 s after the kill; after the restart | 281, 259, 202; 197, 120, 103 | 35, 38, 47; 45, 66, 87 |
| Level after, s | 9.2, 11.8, 11.3 | 7.3, 7.2, 7.4 |

### What stands in the way

- **The leader's turn is 72 µs of 153**, and [about twice its floor](leaders-turn.md). No part of it is large: it waits for cold memory.
- **Sockets, HTTP, routing and links are 49 µs**, [spread over a hundred lines](cost-of-a-write.md#the-port-routing-and-links-line-by-line) and the kernel.
- **The tail at 30,000/s.** In the first series the first 5 s after the step up had a p99 of 150 ms or more in each run. We suspect clients' new TLS connections, which the first profile above showed at that step.
  [Checkpoints also fall due together](../decisions/kept-pages.md) 60 to 100 s after a start.
- **A start from sleeping databases** has a p99 of 380 to 870 ms over its first 10 s, and [far worse on rented machines](rented-machines-again.md).
- **Not run:** ten minutes, backup beside the load, and expiring keys, which add to a keyed write after ten minutes.

## At bab34986, against the release

**The nodes still compute, and a write at 40,000/s costs 2.4 to 3.0 times its limit.** Three pairs ran at full size on reference nodes within an EPYC machine of 32 cores, alternating with the release, 8c37632c. The new build made the load for both. † marks the run in which the host kept the CPUs waiting for over a minute (439 s).

    flotilla bench month-end --binary BUILD --reference --secure --warm-up 10s --phases steady@15000/20s,kill@15000/10s,pause@15000/10s,steady@30000/60s,steady@40000/15s

The release ran only `steady@15000/20s,steady@30000/30s`. **Its first two runs ended in the import**, at 5,944 and 5,891 of 6,000 databases, and the error was not kept. The other four passed their audits.

| | 8c37632c | bab34986, first† | second | third |
|---|---|---|---|---|
| Import, s | unfinished at 175 and 141; 145 | 79 | 59 | 64 |
| Warm-up: p50, p99, ms | 102, 1,851 | 89, refused | 11, 204 | 15, 249 |
| 15,000/s: p50, p99; µs a write | 29, 76; 284 | 22, 74; 294 | 9.4, 20; 285 | 10, 22; 288 |
| 30,000/s: acknowledged; p50, p99; µs | 29,728; 105, 389; 160 | 29,968; 23, 75; 154 | 29,962; 36, 213; 157 | 29,932; 28, 165; 156 |
| 40,000/s: the same | | 39,670; 60, 586; 122 | 39,780; 67, 242; 122 | **33,823; 236, refused; 149** |
| Busy databases wrote again after the kill; the pause, ms. The bars are 300 and 500 | | **861**; 356 | 293; 414 | 183; 407 |
| Worst 10 s, p99: killed, restarted; paused, resumed | | 194, 161; 83, 77 | 67, 41; 93, 75 | 60, 56; 69, 130 |
| Level after the kill; the pause, s | | 9.8; 5.6 | 8.5; 4.8 | 9.3; 5.4 |

**CPU for a write at saturation is 0.93 of the release's** in the third run, the only one that clearly fell behind. Its CPU includes the refusals. The other two give 0.76, but they kept up with 99% of the load on CPUs 97% busy, so they were only near saturation.
So was the release's one run, at 99% of the load and 95% busy. Both ratios rest on that run, and are rough.

`perf` sampled the new build's nodes 199 times a second for 15 s of the phase at 30,000/s, and `scripts/profile.py` sorted the stacks. The idle time was not split.

| µs a write (% of the nodes' time) | First† | Second | Third |
|---|---|---|---|
| **Computing** | 117.7 (70.6) | 120.8 (72.4) | 118.9 (71.3) |
| Of that, the leader's turn: SQLite, lending pages, sealing and the rest | 69.0 | 72.0 | 71.6 |
| **Sending** | 28.9 (17.3) | 30.8 (18.5) | 31.4 (18.8) |
| **On disk** | 5.6 (3.4) | 4.6 (2.8) | 4.2 (2.5) |
| **Waiting** | 14.5 (8.7) | 10.7 (6.4) | 12.2 (7.3) |
| All but waiting. The limit is 50 | 152.2 | 156.2 | 154.5 |
| The idlest node and the busiest, % idle | 12.3, 7.0 | 7.1, 4.6 | 9.1, 5.9 |

### What stands in the way now

- **The turn did not get cheaper.** [A second search](leaders-turn.md) found nothing above a few percent, and the floor is still half of what it takes.
- **So 30,000/s leaves a tenth of the CPU**, and any lump of background work or stolen time shows in p99.
- **One doubt was open.** In memory at 46,000/s, 1af03927 acknowledged 29,000 to 38,000 a second in the first 5 s after the step up, in three runs, where one of dde3e70a had 47,000. That machine was noisy. We suspected the pace of TLS handshakes (0d7d2090), [wrongly](../decisions/connection-storms.md#whether-the-pace-slows-a-step-up).
