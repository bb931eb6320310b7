# Month end on five slower machines

**The question.** On one machine, modelled reference nodes hold 15,000/s with a p99 of 52 to 76 ms. Five rented machines with the same limits
[ran out of CPU](../decisions/reference-nodes.md) before d1d15c9. Their cores are slower, and a packet or a sync costs them more than loopback and a modelled disk do,
which one machine cannot show. Does the present code hold there, what is its highest rate, where does its CPU go, and do a kill and a pause look as they do on one machine?

## The answer: with 3 GiB, these machines do not hold 15,000/s

One run of 672f4e5, just before release 0.1. **p99 over ten minutes was 178 ms, where the bar is 100, and both faults missed their bars.** Neither left the cluster overloaded, as they had in the run below.
The audit of 17.5 million postings passed. Memory peaked at 1,584 MB.

![The run at the release](../plots/five-machines-at-the-release.svg)

The machines and limits were of the same kind as below. Each node's control group, the restarted one's too, showed a limit and a peak of 3 GiB. The load began as the import ended.

| Phase, in order | Acknowledged/s | p50, p99 ms | Worst 10 s | Refused | µs a write |
|---|---|---|---|---|---|
| Warm-up of 30 s, in which 8,518 calls were never sent | 14,662 | 105, infinite | infinite | 0 | 265 |
| 15,000/s for ten minutes, with no election | 14,994 | 38, **178** | infinite | 3,960 | 245 |
| A node killed for 30 s | 14,977 | 57, 346 | 1,483 | 1,398 | 246 |
| A node paused for 30 s | 14,998 | 53, 272 | 721 | 368 | 253 |
| 10,000/s for 30 s | 10,007 | 24, 74 | 81 | 0 | 370 |
| 12,500/s | 12,494 | 26, 94 | 106 | 0 | 297 |
| 15,000/s | 15,010 | 41, 109 | 124 | 0 | 260 |
| 17,500/s | 17,399 | 51, 315 | 549 | 863 | 229 |
| 20,000/s | 19,530 | 80, infinite | infinite | 12,088 | 214 |
| 25,000/s | 23,740 | 281, infinite | infinite | 28,460 | 189 |

So the highest step under 100 ms was 12,500/s, and under 150 ms 15,000/s. Half a minute flatters, as the two rows for 15,000/s show.

| | Killed | Paused |
|---|---|---|
| Its busy databases had all written again | 2,275 ms (bar 400) | 1,342 ms (bar 1,000) |
| Unknown outcomes | 471 | None, but 2,027 requests sent to that node are not counted |
| Level | after 79 s, and 1,598 MiB of copies | after 79 s, and 1,625 MiB |

- **The hosts took 0.5, 1.0, 1.1, 1.6 and 3.7% of the cores** over the ten minutes, and at most 22% of one in any 5 s. Around the faults they took at most 3.9%, and 12% in 5 s.
  That is far less than below, so the two runs do not show how much of the gain is the code's.
- **The cores were 85 to 95% busy or stolen**, and 32 to 37% of their time went to the kernel. No profile was taken.
- **On average the disks were within their caps**, at 1,000 to 1,600 operations and 44 to 53 MiB a second. Some 450 of those were reads.

## An earlier run with 3 GiB, on busier hosts

One run of 81eea0e. **p99 over ten minutes was 958 ms, where the bar is 100. After either fault the cluster stayed overloaded for minutes.** No lower rate was tried, so its highest is not known.
The ten minutes had 44,935 refusals and 51 elections. Memory peaked at 1,687 MB, and the audit of 17.9 million postings passed.

![The run with 3 GiB](../plots/five-machines-of-3-gib.svg)

Each server was a virtual machine of two AMD EPYC cores. The node was pinned to one; the other carried the network's tunnel, whose round trip is 2 ms.
A control group limited the node and its page cache to 3 GiB, and was full before the load began. After the import, disks were capped at 3,000 operations and 125 MiB a second, with no latency added.
The generator had six cores of its own. The cluster was secure, at full size, with backup off, and the phases followed each other:

    flotilla bench month-end --urls ... --warm-up 20s --phases steady@15000/10m,outage@15000,outage@15000,steady@20000/45s,steady@25000/45s,steady@30000/45s

| Phase | Acknowledged/s | p50, p99 ms | µs a write |
|---|---|---|---|
| Warm-up, from sleeping databases and no connections | 12,788 | 1,147, infinite | 354 |
| 15,000/s for ten minutes | 14,919 | 94, **958** | 257 |
| A node killed for 30 s | 14,111 | 324, infinite | 282 |
| A node paused for 30 s | 13,820 | 375, infinite | 294 |
| 20,000/s | 18,094 | 373, infinite | 246 |
| 25,000/s | 18,472 | 1,212, infinite | 245 |
| 30,000/s | 20,936 | 1,262, infinite | 222 |

| | Killed | Paused, before the cluster had got over the kill |
|---|---|---|
| Its busy databases had all written again | 2,842 ms (bar 400) | 5,553 ms (bar 1,000) |
| p99 held again, while it was away or after | never | never |
| Ready | 1.1 s (bar 3) | |
| Level | after 108 s, and 1,568 MiB of copies | after 168 s, and 1,535 MiB |

- **The cores were full.** Over the ten minutes they were 91 to 95% busy or stolen, and 27 to 33% of their time went to the kernel.
- **The hosts took 2, 2, 7, 11 and 20% of them**, and a third of one for over a minute, against under 3% in the first run. The code differs too. So the two runs do not show what the memory limit costs by itself.
- **The hosts do not explain the faults.** While the killed node was away, and for two minutes after, they took at most 5%. The other four cores were 95 to 99% busy, and the returned node's 62%.
- **On average the disks were well within their caps**, at 1,000 to 1,300 operations and 40 to 44 MiB a second. Half of the operations were reads: a node had 1.4 GB of its own and 1.2 to 1.4 GB of page cache,
  and in one sample of 10 s read back 1,300 to 4,900 evicted pages a second.
- **No one cost stands out** in 15 s of one node's profile: SQLite with its calls back took 28%, system calls 14%, copying 6%, prefetching 5% and allocation 4%.

## A first run, without the memory limit

The script wrote its limit where version 2 of control groups has it. These machines have version 1, so the nodes had all 8 GB.
That run, of 8185521 on other such machines, held 15,000/s and 20,000/s. Its audit of 15.3 million postings passed.

| Phase | p50, p99 ms | Worst 10 s | Refused; unknown | µs a write | Busiest core | Peak memory, MB |
|---|---|---|---|---|---|---|
| 15,000/s for ten minutes | 30, **95** | 152 | none | 238 | 74% | 1,558 |
| A node killed for 30 s | 46, 287 | infinite | 2,259; 495 | 236 | 78% | 1,729 |
| A node paused for 30 s | 50, 183 | 369 | none; 195 | 236 | 79% | 1,799 |
| 20,000/s | 52, **120** | 135 | none | 197 | 83% | 1,899 |
| 25,000/s | 79, 264 | 569 | 2,387; none | 162 | 84% | 2,095 |
| 30,000/s: 28,812 acknowledged, 89 elections | 122, infinite | infinite | 45,269; 148 | 152 | 92% | 2,134 |

![The run with 8 GB](../plots/five-slower-machines.svg)

Neither fault met its bar: the busy databases wrote again 1,229 ms after the kill, and 1,014 ms after the pause. With one node away, p99 lay between 124 and 161 ms in each 5 s after the first.
Each disk did 700 to 1,200 operations and 23 to 30 MiB a second, and the profile was much the same.
