# Separate machines

Every run on more than one machine, the failed ones too. The latest come first.

| Bar | Measured | |
|---|---|---|
| Power losses under load lose nothing | 24 losses, 9 of all five machines; the audit passed | met |
| No election with 20 ms round trips and 1% loss | none in 10 minutes at 10,000/s | met |
| 15,000/s for 10 minutes, p99 under 150 ms | 9.9% refused, and the audit did not finish; earlier, on faster machines, 168 ms | **missed** |
| Killed at 15,000/s: writes again within 500 ms | 599 to 830 ms (at 10,000/s, 269 to 439) | **missed** |
| Silent at 15,000/s: within 1.5 s | 1.3 to 2.3 s (at 10,000/s, 1.2 to 1.7) | **missed** |
| p99 holds while the node is away, and when it returns | never at 15,000/s | **missed** |
| The node is level within 60 s; memory and log stay in bounds | at most 30 s, 1,125 MB, and 2,880 of 4,096 MiB | met |
| 100 machines: 80% of the rate per node of five | 2,000 against 2,500, in steps of 500 | just met |
| 1,000 machines | asked for twice, and not to be had; a run on 300 has no figure | **not run** |

**The machines** were virtual, on shared hosts, with AMD EPYC cores that differed by up to about two to
one. Their network was a tunnel that ran on their own cores at a higher priority than the node. So,
except where one core is said, each server had **two cores, with the node pinned to one**, and 8 GB.
Rates here are lower and less steady than on one machine. Security was off.

## Month end on five machines

Six sets ran side by side, each of five servers and a generator of four cores, with 6,000 databases.

**These machines had no slack at 15,000/s.** A write cost 235 to 290 µs, against 203 on those of the
earlier runs, and the cost drifted upwards for half an hour. With no fault the node's core was 78 to 98%
busy, 63 to 84% of it in the node, so four could not do the work of five. Little was stolen by the host
(0 to 2%) or spent waiting for the disk (1 to 3%). The slowness is not the newer code's: the older
4f32309, run between the other two on the same machines, was no better. p99 in ms, at scale 1:

| Set | ca29791, 30 s | 4f32309, 40 s | aa676e7, 40 s | aa676e7 at 10,000/s, 20 s |
|---|---|---|---|---|
| A | 152 | 410 (0.9% refused) | 412 (0.9%) | 71 |
| B | 132 | infinite (8.9%) | infinite (3.2%) | 167 |
| C | 171 | infinite (12%) | infinite (1.3%) | 109 |

Why the cores slowed is not known. The sets may have shared hosts with each other.

### Ten minutes

The databases were at scale 2.7 (22,181 MB of rows): 15 GB a node, twice its memory. That left 8 GB of
each disk free, of which the log may take another 2.5, so somewhat more would have fitted.

| Commit | Rate | p50, p99 ms | Refused | µs a write | Syncs/s | Memory, log MB | Audit |
|---|---|---|---|---|---|---|---|
| ca29791 | 15,000 | 75, infinite | 9.9% | 289 | 163 | 1,086, 1,393 | **failed**: no figure |
| 9d3a3ae, the same data | 10,000 | 53, **200** | 0.3% | 378 | 176 | 1,037, 995 | passed |
| a0396ec, earlier machines | 15,000 | 36, **168** | 0.2% | 203 | 172 | 1,093, 1,388 | passed |

The first audit found no discrepancy in 5,999 databases, but could not check the second largest: one of its
statements ran past the server's time limit. Its only unbounded statement summed all seeded lines at once,
and now sums them in parts. The next audit found that firm's books right, but it could not know which of the
first run's postings had been acknowledged. No rate was shown to hold for ten minutes on these machines.

### Faults

By `--phases outage` at scale 1, each for 30 s, once on each of the sets A, B and C. Times are to the moment
when the last busy database that the node led took a write, in ms. All six audits passed (44 million
postings).

| The node is | Bar | ca29791, 15,000/s | aa676e7, 15,000/s | aa676e7, 10,000/s |
|---|---|---|---|---|
| killed | 500 | **734, 616, 614** | **717, 599, 830** | 301, 439, 269 |
| frozen | 1,500 | 1,368, 1,271, 1,339 | 1,315, **1,605**, 1,398 | 1,185, **1,671, 1,630** |
| cut off | 1,500 | **1,543**, 1,259, **2,149** | **2,293, 2,092, 1,510** | 1,258, **1,747**, 1,321 |
| First write to a sleeping one, from 3 s on | 500 | 194 to 315 | 207 to **518** | 109 to 401 |
| Level after the return, s | 60 | 19 to 30 | 17 to 30 | 2 to 17 |
| Leaders within 10% of even, s | | 23 to 52 | 22 to 47 | 18 to 56 |
| Refused, over the whole phase | | 0.2 to 11% | 0.6 to 15% | 0.02 to 1.1% |

- **p99 did not hold at 15,000/s in any of the 18.** At 10,000/s it held while the node was away in two of
  the three kills (worst 10 s: 111 and 130 ms), not in the silent cases, and never throughout a return
  (the best: 160 ms).
- A killed node answered again 3 to 6 s after the 30 s were up, which includes sending the command to start
  it. So the bar of 5 s was not shown to be met every time.
- The limit on the log was 4 GiB, by `flotilla_log_limit_bytes`. Its files reached 2,880 MiB.

At a0396ec, on the earlier machines, kills took 642, 1,181 and 1,458 ms, a freeze 1,516, and cuts 2,065 and
2,738, with 3 to 14% refused. The log reached 2,948 MB; its limit was not recorded.

### A slow and lossy network

With 20 ms round trips and 1% loss between the servers, for ten minutes at 10,000/s (ca29791), there was
**no election**, and no node took another for down. The balancer made 31 hand-overs. p99 was 174 ms, 0.05%
were refused, and the audit passed. At a0396ec there was no election either, and p99 was 103 ms.

### Power loss

600 databases, 300 busy (621 MB), 8,000 writes/s for 400 s, then the
[audit](../docs/benchmark.md#the-audit). A power loss killed the node without closing its connections, and
dropped what it had not synced. Each fault came 2 to 6 s after the last had ended, in an order drawn
beforehand, so some fell during recovery:

- 24 power losses, 9 of them of all five machines, each for 1 or 2 s: 60 restarts;
- 4 cuts of two nodes from three, 6 one-way cuts, 5 pauses, each of 4 s;
- 12 clock jumps of up to an hour either way, which were never undone.

| Commit | Acknowledged, all there once | Refused, none there | Unknown (applied) | Reads right | Longest stall of a firm |
|---|---|---|---|---|---|
| **aa676e7** | 2,866,218 | 244,839 | 129,633 (12,687) | 286,072 | 8.1 s |
| a0396ec | 3,024,205 | 130,795 | 86,679 (3,503) | 303,298 | 5.2 s |
| 360d0cd | 2,956,323 | 137,989 | 149,652 (5,946) | 293,607 | 5.3 s |
| a1350b7 | 2,219,330 | 907,406 | 115,763 (5,200) | 220,929 | 91 s |

**Nothing was lost in any**, and all replicas agreed. In the latest run every fault fell under load, and
every restart was counted. Its order was drawn anew, since the earlier one had not been kept. At a0396ec only
19 losses fell in the 400 s. The run at a1350b7 does not count: its script mistook a killed process for a
running one and skipped 17 restarts, so some losses hit machines that were already down.

## Many machines

**A thousand machines were asked for twice, and could not be had. Nothing is claimed about them.**

![Rate and idle cost against cluster size](../docs/plots/scale.svg)

### One core each

Node, generator and tunnel shared the one core. Each node had 1,000 databases, 80 of them busy
(`--scale 0.01`), and each generator drove busy firms of its own cell through any node of that cell. These
are single short runs, with steps of 20 s. The reference is the hundred machines as twenty clusters of five.

| | Five | 100 | 300 | Bar, at 1,000 |
|---|---|---|---|---|
| Build | 4f32309 and the first three changes below | 1eee1af and all five | ec54c3a | |
| Forming, until the directory has split | 1.5 s | 12 s; 14 cells | 22 s; 43 cells | |
| Filling, median generator (slowest) | 18 s (30) | 49 s (55) | 73 s (**3 gave up**) | both in 10 min |
| Idle CPU a node, median (highest) | 0.45% (0.75) | 0.83% (1.3) | **4.0%** (10), not at rest | 3% |
| Idle memory a node, median | 89 MB | 93 MB | 210 MB | |
| Writes/s a node: p99 in ms | 400: held by 18 of 20; 600: by 8; 800: by 1 | 280: 86; 420: 189; 550: 573 | 200: **197**; 280: 274; 390: 627 | 70% of five |
| Ten nodes of ten cells killed for 15 s, at 280 a node: the databases probed all took a write after | | 0.78 s | 0.9 to 2.5 s for seven nodes; **3.6, 4.6, 4.8** for three | 3 s |
| Audit | all passed | passed | **incomplete**: no figure | nothing lost |

**A hundred passed its audit** (3.7 million postings). Its 280 is 70% of the 400 that the median five held, but
the steps allow anything from 47% to 105%. The probes after the kill went to 400 sleeping databases (at 300,
to 600, half of them busy). By the load's own measure one firm waited 6.8 s, but that includes the gap until its
next posting, and the least busy firms posted every 2 s on average. Random routing was not measured. In these two
builds a node's reads of the root were a third as far apart as now, and creations waited inside the queue.

**Three hundred is the largest run made, and it met none of the bars.** At that size the tunnels were
made on demand, and whenever we looked 3 to 13 machines, not always the same, could not reach some of the others.
The cores of those examined were mostly idle. How far the nodes' own dialling made that worse is not known.

- 289 generators filled their share within 140 s. Three gave up on their third attempt, after up to 9 minutes,
  with 297,573 of 300,000 databases made. They went on creating while idle CPU was being read.
- 17 generators missed the common start, so their 6% of the load was not offered, and their databases were not
  audited. The other 283 found no discrepancy in 282,923 databases and 8.4 million acknowledged postings.
- A write cost 992 µs at 280 a node, against 766 at a hundred. The builds and machines differ, and there was no
  time for a reference of five on these.

**A thousand nodes as ten processes on each of the hundred machines** formed, with 143 cells and 256 shards,
in 57 and 55 s. With a tenth of a core each, they did not fill well. The first time 83,450 of
100,000 databases existed after 326 s, and most generators had given up. After the last two changes below
about nine tenths existed after 160 s, when the run was ended.

What was changed for a thousand, the first three from reading the code. No gain was measured alone.

- **Creations went to each cell in turn**, so a burst opened a connection to every node. A node now stays
  with a cell for a run of them, and each begins at its own (`topology.Rota`).
- **Every creation waited for a read of the root**, and its leader served all nodes as fast as they asked.
  A node's reads are now 3 ms apart for each node in the cluster, and creations wait for them outside the
  queue. The price: at 1,000 nodes, a client that creates databases one after another through one node
  makes one every 3 s. One reader for each cell would be better.
- **A shard's leader answers every node, but could keep 256 links.** Now 1,024.
- **A node that had no answer in 100 ms tried a shard's next replica**, so on a slow network it dialled all
  five. Outside its cell it now waits 750 ms.
- **TCP's keep-alives probed each idle link every 5 s**, and a node had some 780. Links have their own probes.

Not mended:

- **A cold start.** When the full rate meets sleeping databases and empty route caches, there are refusals
  for 10 s at a hundred machines, and throughout a warm-up of 30 s at 300. Every figure here follows a warm-up.
- **A crowd of administrative calls.** At 100, the audit's 3,200 concurrent requests piled up at one cell,
  whose nodes then took each other for down again and again for a minute; it took 122 s, against 16 among
  five. Generators that share a cluster now audit eight databases at a time, but nodes do not refuse such calls.

### Two cores each: five against a hundred

Each node had 1,200 databases, 80 of them busy, and a generator on its other core. Rates rose in steps of 500
a node, for 15 or 20 s each. A cluster's figure is its highest step with p99 under 150 ms. These runs were
not repeated with later commits or finer steps.

| Commit | Twenty clusters of five, writes/s a node | 100 machines, by cell | Bar: 80% | 100 machines, any node |
|---|---|---|---|---|
| **21ca2d3** | median 2,500 (one 1,500, six 2,000, seven 2,500, six 3,000) | **2,000** (p99 129 ms; 297 ms at 2,500) | **80%, just met** | 750 (p99 140 ms; 204 ms at 1,000) |
| 9657d7f | median 2,500 | 1,500 (p99 72 ms; 197 ms at 2,000) | 60%, missed | 1,000 did not hold |
| 360d0cd for five, 5c60e0f for 100 | 11 held 2,000, and 3 held 3,000; 5 audits hung | 1,000; **no figure**, since one audit failed | missed | not run |

With steps this coarse, 80% means somewhere between 67% and 100%. At 2,000 a node, a write cost 200 µs on
a hundred machines, and a median of 188 on five. At 21ca2d3 all audits passed. The hundred formed in 1.2 s
and filled in 20 s; an idle node used 0.77% of a core (at most 1.25%) and 161 MB, and had 6 to 8 peers. Ten
nodes killed at 100,000/s lost nothing, and no firm waited over 1.43 s.

What broke on the way:

- **At five, a full door.** After an overload, the generators' idle connections held all of a node's slots,
  and it accepted nobody until they timed out. That is why the first audit at 100 failed, and the five that
  hung look the same. Idle connections now make room.
- **At five, a busy core that looked half idle.** Calls gathered when the process's own CPU time was high,
  and with others on the core it never passed 55 to 65%. Turns that begin late were made to count too.
- **At 100, the slowest machine set the p99.** Balancing gave all an equal share, and could not see refused
  calls. Now a node that refuses while a mate does not counts its load for more
  (`internal/cluster/handicap.go`). Refusals at 3,000 a node fell from 5.2% to 0.7%, with other commits between.
- **At 100, the measurement.** When every generator talked to every node, the tunnel took 70% of a core at
  2,000 a node. Hence `--own`.

## The first runs on five machines

At 15,000/s and scale 1, on one set with growing data. Every audit passed.

| Commit | Length | p99 ms | Refused | Note |
|---|---|---|---|---|
| 360d0cd | 180, 50 s | 209, infinite | 0.4, 2.6% | the second while being profiled |
| 9657d7f | 30 s | infinite | 20% | just after a restart; nearly all at the slowest machine |
| c72f8fc, with the handicap | 30, 30, 40 s | 146, 143, 274 | 0.1 to 0.5% | |
| c72f8fc | 100, 70 s | 208, 344 | 0.3, 0.7% | while being profiled; at nice -15, which did not help |

At 9657d7f, failover took 634 ms after a kill and 1,506 after a cut, and p99 did not hold. At d3852ba, 90 s on
the lossy network had 11 elections, when that counter still included the balancer's hand-overs.
