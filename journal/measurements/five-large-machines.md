# Five machines of eight cores

**The question.** Three nodes of eight CPUs and their generator fill a machine of 32, so five cannot be tried there. Do five such machines hold 150,000 writes a second over 60,000 shrunk firms, 4,000 of them busy,
and a kill at 100,000? If not, what ends first? That takes five servers and their generators. [A first run](#the-first-run) began every phase cold, and did not show what ends first, so we asked again with a load that runs on from its warm-up.

## The answer: no. On crowded hosts they held 25,000 a second, and carried 131,000

| Bar | Measured | |
|---|---|---|
| 150,000/s for five minutes | In 60 s, 131,000/s were acknowledged and 11% failed. So the five minutes were not run. Only 25,000/s held, for 60 s | **Missed** |
| A kill at 100,000/s holds from 1 s on | Tried at 25,000/s. Busy databases wrote again after 1.9 s, and p99 held from 80 s on | **Missed** |
| A hundred machines | Not run: see [what stands in the way](#what-stands-in-the-way) | |

The hosts took up to two thirds of a server's cores, and the misses at 50,000 follow that closely. **But neither they nor the tunnel were shown to explain the higher rates, so a part may be ours.**

![Throughput, the tunnel's thread, p99 against stolen cores, and the kill](../plots/five-large-machines.svg)

These are four runs in a row on one cluster, secure, on EPYC machines of 32 GiB with `--log-limit 10GiB`, uncapped disks and at most 20,000 open files. Links were tunnels with a round trip of 2 to 3 ms.
The firms began at a hundredth of their size, 1 GB in all, so this tests only the CPU. They grew from run to run. All four audits passed, over 77 million postings.
Run C's covered all 60,000 databases, and the others' the 4,000 busy ones and some quiet ones (`--own`).

    flotilla bench month-end --urls ... --databases 60000 --busy 4000 --scale 0.01 --connections 1000 --parts 8 --part I --start-at T \
        --warm-up 15s --rate 50000,75000,100000,125000,150000

Run A had eight generators of four cores. B and C had the six from which least was stolen, and a warm-up of 20 s. Each step lasted 60 s. Times are in ms, and a range is over the five servers.

| Run, and offered a second | Acknowledged | p50 | p99, or what failed | p99 of the median second | Cores stolen, of 8 | The process's cores | The tunnel's thread | A ping's p99 |
|---|---|---|---|---|---|---|---|---|
| B 25,000 | 25,000 | 17 | 52 | 45 | 0.2 to 1.5 | 2.3 to 2.6 | 57 to 64% | 8 to 11 |
| A 50,000 | 43,400 | 65 | **13%** | 248 | 0.2 to 2.4 | 2.6 to 3.2 | 51 to 58% | 49 to 72 |
| B 50,000 | 49,600 | 47 | **688** | 322 | 0.7 to 3.0 | 2.8 to 3.3 | 49 to 60% | 63 to 97 |
| A 75,000 | 70,300 | 93 | **5.8%** | Failed | 0.2 to 3.3 | 2.9 to 3.9 | 52 to 71% | 147 to 198 |
| B 75,000 | 73,400 | 102 | **1.7%** | 286 | 0.2 to 2.0 | 3.3 to 4.2 | 59 to 63% | 67 to 100 |
| A 100,000 | 89,200 | 328 | **10%** | Failed | 0.4 to 2.1 | 3.3 to 4.1 | 65 to 73% | 100 to 145 |
| B 100,000 | 93,900 | 272 | **5.6%** | Failed | 0.1 to 3.9 | 2.4 to 4.7 | 52 to 70% | 113 to 145 |
| A 125,000 | 123,200 | 248 | **1.0%** | 1,022 | 0.1 to 0.6 | 4.2 to 4.6 | 81 to 85% | 49 to 53 |
| A 150,000 | 131,300 | 1,237 | **11%** | Failed | 0.0 to 1.2 | 4.2 to 4.9 | 78 to 86% | 57 to 82 |

The pings were ICMP among the servers, which passes through the tunnels and not through Flotilla.

## What ends first

- **Up to 100,000, the most robbed server.** Which one that was changed within a minute. At 50,000, the median second had a p99 of 102 while the worst server lost one to two cores, 150 at two to three, and 381 beyond. That and the plot leave out A's first 16 s, which its start spoiled.
  With half of its cores stolen, a server's tunnel dropped thousands of packets a second, and a ping alone could take over 150 ms. Generators lost up to 70% of their cores too, and sent late by 4 to 69 ms at p99.
- **But quiet seconds did not hold the higher rates either.** At 75,000, none did of the eight in which no server lost a whole core. At 125,000 there were 49 such seconds, and their median p99 was 930.
- **From 125,000 the tunnel's thread is nearly full**, at about 95,000 packets a second. It reached 96% in single seconds, and waited for a CPU for 5% more. A ping's median rose from 3 ms to 12 to 21, and a write makes three round trips.
- **Sparing the tunnel did not help.** In run D each server had a generator of its own, which called only it, so only the links passed through the tunnel. The thread fell to 21% at most, and a ping's p99 at 150,000 to 28 ms.
  Yet of 50,000, 100,000, 125,000 and 150,000 a second, only 44,000, 62,000, 68,000 and 87,000 were acknowledged. It is a poor control: the generator took up to 1.5 cores, the worst server lost 2.1 to 4.5, and the firms were many times their first size.
- **Nodes refused calls beside idle cores.** In A at 125,000, one that lost 0.1 of a core and left 1.6 idle was given 35,000 calls a second, where its share was 27,500. Its rounds came 5 to 18 ms apart, and for some seconds it refused up to a fifth of its calls as overloaded.
  At 150,000 the rounds' goroutine ran for 54 to 64% of the time. We did not measure what it waited for.
- **Leaders kept moving:** 3,700 hand-overs in each of A's two top steps, against 28 at 25,000. In D's last seconds one node served 46,000 calls a second, and another 8,000. Whether the moves cost more than they gained is not known.

Where a server's time went, in 10 s at 150,000 offered and 136,500 acknowledged (`perf` on all CPUs, sorted by `scripts/profile.py`). A third of a core went unsampled.

| | Cores of 8 | µs a write, over all five |
|---|---|---|
| **Computing**: the leader's turn | 2.17 | 79 |
| HTTP and routing; engine, Raft and log; checkpoints, schedulers and collector | 0.65; 0.53; 0.59 | 24; 19; 22 |
| **Sending**: clients' sockets and TLS; links | 0.51; 0.20 | 19; 7 |
| The tunnel's thread; the kernel's workers and interrupts | 0.85; 0.39 | 31; 14 |
| **On disk** | 0.08 | 3 |
| **Waiting**: idle | 1.67 | 61 |

## A sudden load is still slow

A warm-up keeps this out of the steps, and does not mend it. In the first second of each of the 14 warm-ups, p99 was over 2 s or more than 1% failed.

**On new connections and sleeping databases it can last half a minute.** As run A began, 56% of the writes failed for 30 s, into its first step. As C began, at only 25,000/s, a third failed over 20 s. B began at that rate too, and was over it within 5 s. D's warm-ups lost 59 to 83%.
In A and C a server lost two to five cores meanwhile, but pings took under 120 ms. Nodes still took each other for down again and again, and in A up to 21,000 sleeping groups on a node queued for an election or a repair.
So a stall feeds itself here, and that part is ours. Our guess at the first stall is memory that the host must supply anew, which would count as stolen time too. It was not tested.

## The kill

In run C a node was killed 35 s into the step, and started again 30 s later. Two of the other four were losing about three cores each, so the median second had a p99 of 146 before the kill, and of 157 during the absence.

| | |
|---|---|
| Its busy databases all took a write after | 1.9 s |
| The worst 10 s had a p99 of | 1,122 ms after the kill, and 803 after the return |
| Refused; unknown, in all 186 s | 2,588; 1,712 of 5 million calls |
| Level after its return | 45 s, having copied 460 MiB |
| Leaders even | Not within 106 s: one node was 37% off |

Some 45 s after its return, while it was being given leaders, that node refused about 2,000 calls within a few seconds. No server was losing more than two cores then.

## What stands in the way

A hundred machines are judged against the rate of five, and were to follow only if five passed, or if their miss was the network's alone and would spare small nodes.
Neither is so. Stolen time would hit small nodes as well, and [the worst cell sets the p99](a-hundred-machines.md#where-the-rate-goes). The next run needs:

- **Cores that are not shared, and a real network.** Here the stolen time mattered more than the step from 100,000 to 125,000.
- **An answer to why rounds grow beside idle cores**, and a balancer that is shown to settle near the limit. Three nodes on one machine can ask both. There, 90,000/s gives each node the share that 150,000 gives five, and [was already the edge](../decisions/many-cpus.md#each-change).
- **A sudden load that does not make peers look dead.**

## What went wrong

- The import took 212 s, against 92 in the first run. Towards its end three servers were losing a fifth of their cores, so we cannot say whether the build has a part in that.
- So two starts passed their `--start-at`, the second because checking 60,000 existing databases and making their tokens took 95 s. Neither offered any load.

## The first run

They carried 147,000 a second, but held none of the rates. It had four generators of eight cores.

One run of 61fd6f8d, secure, on EPYC machines of 32 GiB with `--log-limit 10GiB`, uncapped disks and at most 20,000 open files. The firms were a hundredth of their size, 1 GB in all, so this tests only the CPU.
Links were tunnels with a round trip of 2 ms. All four generators' audits passed, over 28.6 million postings. The table merges three of them, since the fourth's file was fetched a moment too early; its printed p99s were up to a fifth higher.

    flotilla bench month-end --urls ... --databases 60000 --busy 4000 --scale 0.01 --connections 2000 --parts 4 --part I \
        --warm-up 15s --phases steady@50000/20s,steady@75000/60s,steady@100000/60s,steady@125000/60s,steady@150000/60s

| Offered a second | 50,000 | 75,000 | 100,000 | 125,000 | 150,000 |
|---|---|---|---|---|---|
| p50, ms | 20 | 28 | 59 | 94 | 202 |
| p99 | **180** | **174** | **295** | **664** | **1.8% failed** |
| p99 of the first second | 721 | 1,057 | 1,876 | 1,802 | 2,146 |
| p99 of the median later second | 39 | 69 | 145 | 211 | 856 |
| The busiest process, of 8 cores | 3.1 | 3.5 | 4.0 | 4.3 | 4.7 |

- **Each phase began cold.** Several generators kept to a timetable with a gap between phases, in which databases fell asleep and nodes gave memory back. That first second alone fails 50,000 and 75,000.
- **The cores were not full**, so more of them would not help. At 75,000 a node computed for 29 to 36% of its time, spent 27% in the kernel, and was idle for 33 to 43%.
  Its tunnel is one thread, which took two thirds of a core then, with as much again beside it. We suspect that it ends first at higher rates, and did not show it: our sample at 125,000 fell into a gap.
- **One stall of 0.9 s cost ten seconds.** As 150,000 began, all lost touch with one node. There were 3,850 hand-overs in that phase, and none in the four before.
- **The kill was not tried**, since 100,000 did not hold without one.
- The import took 92 s. The audit would have taken 13 minutes beside idle nodes, since each generator checked eight firms at a time. With 128 it took six.
