# Month end on five slower machines

**The question.** On one machine, modelled reference nodes hold 15,000/s with a p99 of 52 to 76 ms. Five rented machines with the same limits
[ran out of CPU](reference-nodes.md) before d1d15c9. Their cores are slower, and a packet or a sync costs them more than loopback and a modelled disk do,
which one machine cannot show. Does the present code hold there, what is its highest rate, where does its CPU go, and do a kill and a pause look as they do on one machine?

## A first run, without the memory limit

The script wrote its limit where version 2 of control groups has it. These machines have version 1, so it made a plain file, and the nodes had all 8 GB.
**So this run of 8185521 does not answer for the reference limits.** It held 15,000/s for ten minutes with a p99 of 95 ms, where the bar is 100. Its highest rate was 20,000/s. Neither fault met its bar.

Each server was a virtual machine of two AMD EPYC cores. The node was pinned to one; the other core carried the network's tunnel,
whose round trip is 2 ms. Disks were capped at 3,000 operations and 125 MiB a second, with no latency added. The hosts took 1.5 to 2.8% of each node's core, and
such machines differ in speed by up to two to one. The generator had six cores of its own. The cluster was secure, at full size, with backup off, and the phases followed each other:

    flotilla bench month-end --urls ... --warm-up 20s --phases steady@15000/10m,outage@15000,outage@15000,steady@20000/45s,steady@25000/45s,steady@30000/45s

| Phase | p50, p99 ms | Worst 10 s | Refused; unknown | µs a write | Busiest core | Peak memory, MB |
|---|---|---|---|---|---|---|
| Warm-up, from sleeping databases and no connections | 66, infinite | infinite | 11,128 never sent | 288 | 91% | 1,056 |
| 15,000/s for ten minutes | 30, **95** | 152 | none | 238 | 74% | 1,558 |
| A node killed for 30 s | 46, 287 | infinite | 2,259; 495 | 236 | 78% | 1,729 |
| A node paused for 30 s | 50, 183 | 369 | none; 195 | 236 | 79% | 1,799 |
| 20,000/s | 52, **120** | 135 | none | 197 | 83% | 1,899 |
| 25,000/s | 79, 264 | 569 | 2,387; none | 162 | 84% | 2,095 |
| 30,000/s: 28,812 acknowledged, 89 elections | 122, infinite | infinite | 45,269; 148 | 152 | 92% | 2,134 |

The audit of 15.3 million postings passed.

![The whole run](plots/five-slower-machines.svg)

| | Killed | Paused |
|---|---|---|
| Its busy databases had all written again | 1,229 ms (bar 400) | 1,014 ms (bar 1,000) |
| While it was away, p99 held in every 10 s | never (bar: from 1 s) | from 7 s (bar 2) |
| After its return | from 2 s | from 4 s |
| Ready | 0.85 s (bar 3) | |

- **Four such nodes have no slack.** With one away, p99 lay between 124 and 161 ms in each 5 s after the first.
- **Memory** is that of nodes which sized themselves for 8 GB. At rest afterwards a node had 290 to 410 MB.
- **The disk is not the limit.** In 19 s at 15,000/s each did 700 to 1,200 operations and 23 to 30 MiB a second, reads and writes together.
- **No one cost stands out.** In 15 s of profile at 15,000/s, SQLite with its calls back took 24%, the sockets' system calls 10%, copying and prefetching 4% each, replay 3.6% and allocation 3%.
