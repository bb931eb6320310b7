# Separate machines

Every run on more than one machine, the failed ones too.

**The machines** were virtual, on shared hosts, with AMD EPYC cores that differed by up to about two to
one and lost up to a tenth of their time to the host. Their network was a tunnel that ran on their own
cores at a higher priority than the node. So each server had **two cores, with the node pinned to one**,
and 8 GB. The tunnel could not be kept off the node's core: it took 40% of a core at 3,000 writes/s a
node, and in bad seconds a third of the node's. Rates here are lower and less steady than on one machine.
Security was off.

## Power loss

Five servers, and the generator on a sixth machine. 600 databases, 300 busy (621 MB), 8,000 writes/s
for 400 s, then the [audit](../docs/benchmark.md#the-audit). A power loss killed the node without closing
its connections, and dropped what it had not synced. One fault came every 2 to 6 s, in an order drawn
beforehand, so some fell during recovery:

- 24 power losses, 9 of them of all five machines;
- 4 cuts of two nodes from three, 6 one-way cuts, 5 pauses, each of 4 s;
- 12 clock jumps of up to an hour either way, which were never undone.

| Commit | Acknowledged, all there once | Refused, none there | Unknown (applied) | Reads right | Longest stall of a firm |
|---|---|---|---|---|---|
| a1350b7 | 2,219,330 | 907,406 | 115,763 (5,200) | 220,929 | 91 s |
| 360d0cd | 2,956,323 | 137,989 | 149,652 (5,946) | 293,607 | 5.3 s |
| a0396ec | 3,024,205 | 130,795 | 86,679 (3,503) | 303,298 | 5.2 s |

**The bar is met by the second run: nothing was lost**, and all replicas agreed. The first lost nothing
either, but does not count: its script mistook a killed process for a running one and skipped 17 of the
60 restarts, so some losses hit machines that were already down. The second had the same schedule. In
it, writes were acknowledged again within 4 s of each loss of all five, 1 or 2 s of which the nodes
were left down. The third repeated the schedule on a late commit. One machine's network came up late, so
only 19 of its losses, 7 of all five, fell in the 400 s, and the rest while databases were being created
or warmed up.

## Five machines against a hundred

Each node had 1,200 databases, 80 of them busy (`--scale 0.01`), and a generator on its other core. The
reference is the **same hundred machines as twenty clusters of five**, since one cluster's figure says
more about its slowest machine than about Flotilla. Rates rose in steps of 500 a node, for 15 or 20 s each;
these are short runs, one each. A cluster's figure is its highest step with p99 under 150 ms.

| Run, commit | Five machines, writes/s a node | 100 machines, by cell | Bar: 80% | 100 machines, any node |
|---|---|---|---|---|
| 1: 360d0cd for five, 5c60e0f for 100 | Of 15 clusters, 11 held 2,000, and 3 held 3,000 (no step between); 5 more audits hung | 1,000; **no figure**, since one audit failed | missed | not run |
| 2: 9657d7f | median 2,500 | 1,500 (p99 72 ms; 197 ms at 2,000) | 60%, missed | 1,000 did not hold |
| 3: 21ca2d3 | median 2,500 (one 1,500, six 2,000, seven 2,500, six 3,000) | **2,000** (p99 129 ms; 297 ms at 2,500) | **80%, just met** | 750 (p99 140 ms; 204 ms at 1,000) |

With steps this coarse, 80% means somewhere between 67% and 100%. CPU tells the same story more
finely: at 2,000 a node, a write cost 200 µs on a hundred machines, and a median of 188 on five. With
requests to any node it cost 367 µs at 1,000 a node, against 281 by cell.

![Rate and idle cost against cluster size](../docs/plots/scale.svg)

The rest of run 3, whose audits all passed (27 million postings at 100 machines):

| | Five | A hundred |
|---|---|---|
| Forming, from starting all to all being ready | 1.2 s | 1.2 s; then 14 cells |
| Creating 1,200 databases a node, slowest generator | 17.8 s (median 11.0) | 19.6 s (median 15.7) |
| Idle CPU a node, median (highest) | 1.13% (4.3%), in run 1, sooner after the filling | 0.77% (1.25%) |
| Idle memory a node, median | 155 MB, in run 1 | 161 MB |
| Peers a node, idle; bar: 16 | 4 | 6 to 8 |
| Ten nodes of ten cells killed at 100,000/s, for 15 s | | nothing lost; no firm waited over 1.43 s; p99 76 ms over the 30 s, 194 ms in the worst 10 s |

### What broke

**At five: a full door.** After an overload, the generators' idle connections held all of a node's
slots, and it accepted nobody until they timed out. That is why run 1's audit failed at 100, and the five
that hung at five look the same. Idle connections now make room, and it has not happened since.

**At five: a busy core that looked half idle.** Calls gather when the CPU is short, which was judged by
the process's own CPU time. With others on the core that never passed 55 to 65%, however far behind the
node was. Turns that begin late now count too.

**At 100: the slowest machine sets the p99.** In run 1, 15 machines made most of the refusals, and some
made none. In a cluster of five, one machine refused 195,234 calls, and the others 8,194 together.
Balancing gave all an equal share, and could not even see refused calls. Now a node that refuses while a
mate does not counts its load for more (`internal/cluster/handicap.go`). From run 2 to run 3, refusals at
3,000 a node fell from 5.2% of the writes offered to 0.7%. Other commits lie between those runs too.

**At 100: the measurement.** In run 1 every generator talked to every node, and the tunnel then took 70%
of a core at 2,000 a node. From run 2 on, a generator drives busy firms of its own cell only (`--own`), as
it does among five. Run 1's idle figure (2.5%) is void: other generators had begun.

**At 100, by reading: the root.** Every creation read the list of migrations from the root's leader, a
million times for a thousand nodes. Creations at one node now share those reads. The gain is not measured.

**Not mended: a cold start.** When the full rate meets sleeping databases and empty route caches, the
first seconds have refusals and a p99 near or over a second. Every figure here follows a warm-up.

## A thousand machines: not run

They were asked for once, after run 3, and could not be had. **The largest run is 100 machines with
120,000 databases**, and nothing is claimed beyond it.

## Month end on five machines

At commit a0396ec, with 6,000 databases and the generator on a sixth machine of four cores. Each of the
three runs had its own five machines. Every audit passed.

**Ten minutes at 15,000 writes/s: p99 168 ms, so the bar of 150 is missed.** The databases were at scale
2.7 (22,181 MB of rows). They ended at 15 GB on each 24 GB disk, twice the memory; somewhat more would have
fitted. p50 was 36 ms, 0.2% were refused, and a write cost 203 µs, with 172 syncs/s at the busiest node.
Memory and log were level from the first minute, at 1,093 and 1,388 MB. No node took another for down;
there were 50 elections, and the nodes ended with 1.3 to 3.0 million calls served, as the handicap intends.

**Twenty ms round trips and 1% loss, ten minutes at 10,000/s: no elections. Met.** p99 was 103 ms.

**Faults at 15,000/s, each for 30 s: missed.** Scale 1, in this order, by `--phases outage`. Without a fault
these five had p99 156 ms, so they had no room for one. The slowest, which was not the victim, made
over 80% of the refusals in the first five.

| The node is | Busy databases write again (bar) | Sleeping ones (500 ms) | Level (60 s) | Leaders even | Refused |
|---|---|---|---|---|---|
| killed | **642 ms** (500) | 285 ms | 42 s | 43 s | 4.5% |
| killed | **1,181 ms** (500) | 373 ms | 31 s | 33 s | 9.7% |
| killed | **1,458 ms** (500) | 361 ms | 29 s | 32 s | 14% |
| frozen | **1,516 ms** (1,500) | 330 ms | 32 s | 33 s | 3.1% |
| cut off | **2,065 ms** (1,500) | 319 ms | 27 s | **not in 60 s** | 7.6% |
| cut off | **2,738 ms** (1,500) | 282 ms | 28 s | 31 s | 5.4% |

**p99 did not hold in any of them**, away or back. A killed node was ready about 3 s after its start (bar: 5).
Memory stayed under 1,230 MB. **The log reached 2,545 to 2,948 MB, over its limit of 2 GiB.** (That limit is in doubt, here and
below: by these commits the default was an eighth of the disk, up to 4 GiB, and the one in force was not recorded.) Nothing was
lost: 9,120,717 postings were there once. There was no time left to mend any of this.

### Earlier runs

The full workload (8,250 MB) at 15,000 writes/s, with the generator on a sixth machine
of four cores. All runs used the same five machines and the same, growing data. Every audit passed.

| Commit | Length | p50, p99 ms | Refused | Worst node's CPU | Note |
|---|---|---|---|---|---|
| 360d0cd | 180 s | 33, 209 | 0.4% | 74% | 824 MB of memory, 1,461 MB of log |
| 360d0cd | 50 s | 44, infinite | 2.6% | 80% | while being profiled |
| 9657d7f | 30 s | 78, infinite | 20% | 87% | just after a restart; the slowest machine refused nearly all of them |
| c72f8fc, with the handicap | 30, 30, 40 s | 35, **146**; 32, **143**; 32, 274 | 0.1 to 0.5% | 71% | |
| c72f8fc | 100 s | 39, 208 | 0.3% | 68% | while being profiled |
| c72f8fc | 70 s | 36, 344 | 0.7% | 71% | the node at nice -15, which did not help |

**The bar of 150 ms is not held here.** Refusals came in single seconds in which the node's core had no
idle time, and either the tunnel had 20 to 40% of it or Go was collecting.

Faults at 15,000/s with `--phases outage`, at 9657d7f, on a cluster that was missing the bar already:

| | Busy databases write again | Sleeping ones | p99 while away | After the return |
|---|---|---|---|---|
| Killed for 30 s | 634 ms, **missed** (500) | 273 ms | missed | ready in 3 s, level in 34 s, leaders even in 36 s; p99 missed |
| Cut off for 19 s | 1,506 ms, **missed** (1,500) | 237 ms | missed | level in 20 s, leaders even in 22 s; p99 missed |

Memory stayed under 1 GB, but the log reached 2,528 MB, over its limit of 2 GiB.

With 20 ms round trips and 1% loss (d3852ba, 10,000/s for 90 s) no node took another for down, and
nothing was refused; p99 was 268 ms. There were 11 elections. They may have been the balancer's, since the
cluster had just restarted, but the counter cannot tell.
