# Separate machines

The earlier runs on more than one machine, the failed ones too, latest first. Later code ran on [five](five-slower-machines.md) and on [a hundred](a-hundred-machines.md).

**The latest five-machine runs, of ab5452b, drew faster machines than those of aa1fadb.** On the same machines,
[the old code and the new](#before-and-after-on-the-same-machines) differed little. So the slower machines' misses are not known to be mended.

| Bar | ab5452b | aa1fadb, on slower machines |
|---|---|---|
| Power losses under load lose nothing | met: 24 losses, 9 of all five machines | met, twice |
| No election with 20 ms round trips and 1% loss | not run | met: 10 minutes at 10,000/s |
| 15,000/s for 10 minutes, p99 under 150 ms | met: 71, 75 and 83 ms, and no election | met: 129, 104 and 109 ms |
| The same at 2.7 times the size | not run | not run; older commits **missed** |
| Killed: writes again within 500 ms | 200 to 532 ms: **missed** in 1 of 10 | 287 to 734 ms: **missed** in 3 of 6 |
| Silent: within 1.5 s | 0.87 to 1.73 s: **missed** in 1 of 9 | 0.87 to 1.57 s: **missed** in 2 of 18 |
| A sleeping database then takes its first write within 500 ms | met: 96 to 291 ms | 124 to 762 ms: **missed** in 2 of 24 |
| p99 holds while the node is away, and when it returns | **missed** in 2 of 12, and in 3 of 7 kills after a restart of all | **missed** in 19 of 24 |
| The node is ready within 5 s, and level within 60 s | met: 4.2 s at most, and 24 s after that | met: 4.3 and 39 s |
| Memory and log stay in bounds | met: 1,090 MB, and 2,688 of 4,096 MiB | met: 1,121 MB, and 2,816 MiB |

| Bar | Measured, with older commits | |
|---|---|---|
| 100 machines: 80% of the rate per node of five | 2,000 against 2,500, in steps of 500 | just met |
| 1,000 machines | asked for twice, and not to be had; a run on 300 has no figure | **not run** |

**The machines** were virtual, on shared hosts, with AMD EPYC cores that differed by up to about two to
one. Their network was a tunnel that ran on their own cores at a higher priority than the node. So,
except where one core is said, each server had **two cores, with the node pinned to one**, and 8 GB.
Rates here are lower and less steady than on one machine. Security was off.

## Month end on five machines

Commit ab5452b, by plain `go build`. Three sets ran side by side, each of five servers and a generator of four cores, with 6,000
databases at scale 1 (8,250 MB of rows). **Interrupts were moved to the other core**, as on one machine they are
off the nodes' CPUs; those of some device queues could not be moved. Every audit passed, and no node crashed or hung.

### Ten minutes at 15,000/s

On fresh data, after a warm-up of 30 s. There was no election, and no node took another for down.

| Set | p50, p99 ms | Worst 10 s (windows over 150 ms, of 591) | Refused | µs a write | Node's core: busy, stolen | Memory, log MB |
|---|---|---|---|---|---|---|
| A | 33, **71** | 169 (9) | none | 195 | 61 to 65%, up to 1.9% | 1,056, 1,111 |
| B | 35, **75** | 104 (0) | none | 200 | 61 to 71%, up to 1.9% | 1,053, 1,135 |
| C | 35, **83** | 178 (22) | none | 200 | 63 to 66%, up to 2.8% | 1,042, 1,166 |

The warm-ups, which begin with sleeping databases, had a p99 of 74, 78 and 77 ms.

### Faults

By `--phases outage` at 15,000/s, on fresh data after a warm-up of 30 s. The same node of each set suffered each fault in
turn, for 30 s. *Powered off* is cut off, killed, and later reconnected and started. A cell gives the sets A, B and C, in ms
unless it says otherwise, and what misses its bar is bold. The three audits covered 17 million postings.

![A node of set A is killed at 15,000/s, and returns](../plots/separate.svg)

| | Killed | Frozen | Cut off | Powered off |
|---|---|---|---|---|
| Its busy databases have all taken a write | 279, 277, 209 | **1,729**, 869, 917 | 1,058, 1,044, 961 | 955, 913, 986 |
| Sleeping ones, woken at once | 253, 262, 247 | 886, 842, 817 | 929, 764, 821 | 814, 766, 830 |
| Sleeping ones, woken from 3 s on | 162, 161, 156 | 291, 219, 206 | 169, 182, 185 | 256, 184, 169 |
| p99 while away, worst 10 s | 72, 109, 82 | **283**, 104, 99 | 104, 113, 105 | 123, 126, 128 |
| p99 on its return, worst 10 s | **158**, 105, 126 | 114, 113, 89 | 117, 141, 112 | 126, 95, 88 |
| Ready, s | 3.3, 2.9, 1.9 | | | 1.9, 1.6, 1.3 |
| Level, s | 22, 24, 19 | 17, 18, 16 | 16, 18, 21 | 21, 18, 17 |
| Leaders within 10% of even, s | 26, 27, 29 | 20, 22, 21 | 21, 21, 25 | 43, 39, 35 |
| Refused over the phase, % | 0, 0, 0 | 0.06, 0, 0 | 0, 0.001, 0 | 0, 0, 0 |

*While away* runs from 2 s after the second of a kill, or 3 s after that of a silent fault. *Ready* is timed on the
machine itself, from starting the program to `/readyz`. *Level* and *even* count from when the node was ready.

- **During A's failover from the freeze**, the host took 18 to 40% of one survivor's core, and up to half of its other core.
  All four had seen the fault within 0.7 s.
- Each fault had 1,190 to 1,237 elections; the node had led about 1,200 databases. While it was away the others' cores were 63 to 82% busy.
- A node that was resumed went down and up once more in some peers' eyes, just after its return.
- Memory reached 1,090 MB, the log's files 2,688 MiB, and open files 2,492.

### A kill soon after all nodes were restarted

On the same data, with the load begun as soon as all were ready. The node was again away for 30 s.

| | All got SIGKILL; the kill 50 s after the restart | All got SIGTERM; the kill after 28 s |
|---|---|---|
| Its busy databases have all taken a write | 330, 478, 200 | 351, 211, **532** |
| Sleeping ones, woken at once | 442, 496, 276 | 399, 289, 389 |
| Sleeping ones, woken from 3 s on | 169, 140, 135 | 103, 115, 96 |
| p99 while away, worst 10 s | 105, 105, 84 | 90, **154**, 85 |
| p99 on its return, worst 10 s | 105, 125, 106 | 110, 84, **160** |
| Refused over the phase, % | 0, 0, 0 | 0, 0.006, 0 |
| The warm-up before it (30 s; 5 s): p99 | infinite, 975, 416 | 393, 506, 532 |
| Refused in that, % | 1.4, 0.7, 0.3 | 0, 0, 0.02 |

**The full rate is too much for a cluster that has just restarted**, with the old code as with the new.

### Before and after on the same machines

399be43 has neither the [recycled buffers](../decisions/collector.md) nor the last [election fixes](../decisions/failover.md). Each set ran three times at 15,000/s:
a warm-up of 30 s, 120 s steady, a kill, and the audit. The first run was on fresh data. Before each of the others, all nodes got
SIGTERM and the other binary. The new one was d5ad91b, and ab5452b in B's third run. Old runs are in italics.

| Run | Steady p99, ms | µs a write | Writes after the kill, ms | Worst 10 s on the return | Refused in the warm-up, % |
|---|---|---|---|---|---|
| First | *55*, 47, *51* | *177*, 166, *172* | *206*, 242, *335* | *92*, 81, *106* | *0*, 0, *0* |
| Second | 57, *73*, 58 | 182, *201*, 190 | 294, *431*, 256 | 100, *131*, 103 | 0.4, *0.9*, 2.0 |
| Third | *62*, 73, *79* | *182*, 192, *199* | *231*, 334, *247* | ***155***, **238**, *124* | *5.4*, 0.3, *0* |

All nine audits passed. p99 held while the node was away, and after the warm-ups only B's third run refused anything (0.05% of its kill's phase).
**There is no regression, and no clear gain:** the runs differ as much by their order as by their code. The old code's 172 to 201 µs a write,
against aa1fadb's 237 to 257, suggest how much faster these machines were.

**Going back to the old binary cost a node its data.** In C's third run, the node that had been killed took its log for damaged, and was
rebuilt under load. The only new kind of record is the one that names a spill (2222e14). That log was not kept, but in the later runs every set's
failed node wrote a few spills of some kilobytes, about 20 s after a return. So it takes no large write to rule out a downgrade past that commit.

### A slow and lossy network

At aa1fadb, with 20 ms round trips and 1% loss between the servers, for ten minutes at 10,000/s, there was **no election**
and no hand-over, and no node took another for down. A busy peer now counts as silent after 600 ms. p50 was
76 ms and p99 124 (182 in the worst 10 s), and nothing was refused.

### Power loss

600 databases, 300 busy (621 MB), 8,000 writes/s for 400 s, then the
[audit](../../docs/internals/benchmark.md#the-audit). A power loss killed the node without closing its connections, and
dropped what it had not synced. Each fault came 2 to 6 s after the last had ended, in an order drawn
beforehand, so some fell during recovery:

- 24 power losses, 9 of them of all five machines, each for 1 or 2 s: 60 restarts;
- 4 cuts of two nodes from three, 6 one-way cuts, 5 pauses, each of 4 s;
- 12 clock jumps of up to an hour either way, which were never undone.

| Commit | Acknowledged, all there once | Refused, none there | Unknown (applied) | Reads right | Longest stall of a firm |
|---|---|---|---|---|---|
| **ab5452b** | 3,034,737 | 96,337 | 111,233 (3,322) | 304,322 | 5.3 s |
| aa1fadb | 3,000,615 | 114,133 | 125,862 (9,030) | 300,074 | 6.4 s |
| aa1fadb, one restart skipped | 2,969,098 | 146,265 | 126,808 (10,035) | 296,612 | 6.7 s |
| aa676e7 | 2,866,218 | 244,839 | 129,633 (12,687) | 286,072 | 8.1 s |
| a0396ec, 19 losses under load | 3,024,205 | 130,795 | 86,679 (3,503) | 303,298 | 5.2 s |
| 360d0cd | 2,956,323 | 137,989 | 149,652 (5,946) | 293,607 | 5.3 s |
| a1350b7, 17 restarts skipped | 2,219,330 | 907,406 | 115,763 (5,200) | 220,929 | 91 s |

**Nothing was lost in any**, and all replicas agreed. In the two latest runs every fault fell under load and hit
running nodes, and all 60 restarts were ready within 1.9 s. A file written at each start, and not synced, was
lost all 60 times. In the two runs that skipped restarts, the script mistook a killed process for a running one,
so some faults found a machine already down. The two latest repeat the same faults with the script mended.

**What this cannot show:** these power losses kept direct writes, synced or not, and the log is written
directly. So they would not catch a missing sync of the log. That is left to the [simulator](../decisions/simulator.md).

## Earlier runs on five machines

Until the trials, interrupts were left where they fell. Audits passed unless it is said.

**aa1fadb** had the same ten minutes and faults, with interrupts moved; this file at `5cee8d0` has the tables. A write cost 237 to 257 µs,
and the node's core was 69 to 84% busy. Over ten minutes p99 was 129, 104 and 109 ms, the worst 10 s were 453, 253 and 234, and up to
0.05% were refused. Writes resumed 421, 605 and 287 ms after a kill at 15,000/s, and 658, 734 and 399 at 12,000/s; why those
took longer is not known. p99 held in 2 of 12 faults at 15,000/s and 3 of 12 at 12,000/s, and in no kill. It also failed before 7 of the 24.

**Trials shortly before aa1fadb**, on one set at 15,000/s. Steady for 70 s, with interrupts on the node's core, p99
was 172 ms. Writes resumed 174, 777 (not audited) and 540 ms after three kills; the worst 10 s were 211, infinite
and 244 ms while the node was away, and infinite, 639 and 266 on its return.

**ca29791 and aa676e7 had no slack at 15,000/s.** A write cost 235 to 290 µs, and with no fault the node's core was
78 to 98% busy. In runs of 30 or 40 s p99 went from 132 ms to infinite (3.2% refused) as the cores slowed, for
no known reason. The older 4f32309, run between them, was no better (up to 12% refused).

**Ten minutes at scale 2.7** (22,181 MB of rows: 15 GB a node, twice its memory) never held, and was not repeated
at aa1fadb or since. At 15,000/s p99 was 168 ms (a0396ec, on faster machines) and infinite (ca29791, 9.9% refused); at
10,000/s it was 200 (9d3a3ae). The run of ca29791 has no figure: its **audit failed**, because one statement on the
second largest database ran past the time limit. That is now done in parts, and the next audit found the firm's
books right, though it could not know which of the first run's postings had been acknowledged.

**Faults at 15,000/s** (ca29791, aa676e7). Writes resumed 599 to 830 ms after a kill, and 1.3 to 2.3 s after a freeze
or cut. p99 held in none of the 18, and up to 15% were refused. At 10,000/s the times were 269 to 439 ms and 1.2 to
1.7 s, and p99 held in no return. The node was level within 30 s; memory reached 1,125 MB and the log 2,880 MiB. At
a0396ec a kill took up to 1,458 ms and a cut 2,738, and at 9657d7f 634 and 1,506.

**The lossy network** had no election at ca29791 (p99 174 ms) or a0396ec (103). At d3852ba it had 11 in 90 s, when that
counter still included the balancer's hand-overs.

**The first runs**, at 15,000/s for 30 to 180 s (360d0cd, 9657d7f, c72f8fc), had a p99 from 143 ms to infinite. The worst,
just after a restart, had 20% refused, nearly all at the slowest machine.

## Many machines

**A thousand machines were asked for twice, and could not be had. Nothing is claimed about them.**

![Rate and idle cost against cluster size](../plots/scale.svg)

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
