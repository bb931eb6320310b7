# Five rented machines, after the work on starts and overload

**The questions.** [These machines](rented-machines-again.md) refused calls for 20 to 40 s after a start, and then missed 15,000/s with full cores. Since then a start reads less, heirs are warmed early,
the work on files has an even share, and overload is refused at the first node. One machine cannot imitate what their virtual disks and tunnels cost. Do they now start without refusals, and hold ten minutes?
Do a kill and a pause hold from a second on? Five servers and a generator are the fewest that can say.

## The answer: no, and these hosts also took up to a third of the cores away

The same set-up as before, at f7ff5f38: five servers of two EPYC cores, the node pinned to one and limited to 3 GiB, disks capped after the import, secure, full size.
This time the hosts were crowded. In samples of 10 s they took 2 to 33% of a node's core, and up to half of the other, on which its tunnel runs. So the figures do not compare with the last ones.

| | 15,000/s, ended after 176 s and so not audited | 10,000/s, audited |
|---|---|---|
| From sleeping databases, over 1% were refused for | 35 s | 15 s |
| Then p50; p99, ms | 69 to 610 by 5 s; 190 at best, and refusals in most of the last 80 s | 47; **241** over 120 s |
| A process's CPU for a write, µs | 250 to 310 | 350 |
| A peer was wrongly taken for down | Never. One node was rightly found starved | Never |
| A kill: busy databases wrote again; level; leaders even | | 690 ms; 6.8 s; 55 s. Did not hold |
| A pause of 10 s | | **2,650 ms**; 4.1 s; 59 s. Did not hold |

| 20 s at 15,000/s, after three minutes | µs a write | % of the nodes' time |
|---|---|---|
| **Computing**: the leader's turn | 113 | 33 |
| Checkpoints and standing by; engine; HTTP, routing, collector and schedulers | 36; 28; 62 | 36 |
| **Sending**: clients' sockets and TLS; links | 44; 22 | 19 |
| **On disk** | 21 | 6 |
| **Waiting**: idle. The idlest node 10%, the busiest 0.8% | 18 | 5 |

The limit is 50 µs. Stolen time is inside these rows, since it falls where the machine leaves its guest: interrupts between CPUs, waking the tunnel and ringing the disk came to about 45 µs.

- **The last node** was the one from which most was stolen, 29 to 33% at worst. It refused calls while two others had 5 to 10% to spare.
- **The cold start showed a hole** in the pace of TLS handshakes, which took 37 µs a write. A connection was paced before its hello had come, so thousands got in at once. That is mended in 0d7d2090.
- **Beginning standbys took 13 µs a write** just after the starved node had given up its leaders, on nodes that were refusing calls.
- **At 10,000/s the cores were still 94 to 98% busy** after the pause, though the processes had 70%. The pace counted only the process, and spent slack that interrupts and the host had taken.
