# The cheaper write and the shorter silence, on five rented machines

**The questions.** A busy node now counts as lost after 200 ms of silence, unless its peers have learned that it stalls. Rented machines stall in ways that one machine's processes do not,
and [spend a third of their time in the kernel](five-slower-machines.md). Do they now bring false elections? And at full size, where does their time go, and which node is last?
Five servers and a generator are the fewest that can say.

## The answer: no false elections to speak of, but these machines still do not hold 15,000/s

Five servers of two AMD EPYC cores, with the node pinned to one and limited to 3 GiB with its page cache, and a generator of six cores. Secure, full size, no backup. After the import the disks were capped
at 3,000 operations and 125 MiB a second. Traffic went through tunnels with a round trip of 2 ms, which ran on the servers' cores. The same work took about 1.7 times as long as on [our Xeon](where-the-time-goes.md).

    flotilla bench month-end --urls ... --warm-up 30s --phases steady@15000/150s,outage@15000

Two builds from the middle of this work ran in turn on the same data. The first run was ended before its audit, so it has no figure, and only shows where to look. The second passed its audit of 5.3 million postings.

| At 15,000/s | 2c88c994, 300 s | 67f91662, 150 s |
|---|---|---|
| The warm-up, from sleeping databases: acknowledged a second | 7,596 in 15 s | 11,396 in 30 s |
| Then p50 and p99, ms | 87, over 1% refused | 61, **272** |
| A peer was wrongly taken for down | Once, for a stall of about 450 ms in the warm-up | Never |
| A kill: its busy databases wrote again | Not read | 1,200 ms |
| Back after 30 s: level | Not within 115 s | 63 s, with 317 MiB copied |
| Peak memory, MB | Not read | 2,789 |

| From 35 to 40 s of `perf`, µs a write | 2c88c994 | 67f91662 |
|---|---|---|
| **Computing**: the leader's turn | 128 | 122 |
| Checkpoints and standing by | 40 | 26 |
| Engine, Raft, log | 23 | 26 |
| HTTP, routing, collector, schedulers | 53 | 51 |
| **Sending**: clients' sockets and TLS; links | 37; 19 | 39; 27 |
| **On disk**: the kernel's work for files | 21 | 20 |
| **Waiting**: idle | 18 | 23 |
| The idlest node and the busiest, % idle | 8.4, 1.3 | 9.3, 4.0 |

- **The cores are full, and nothing waits for a disk.** These count the kernel's threads and interrupts too; the processes alone had 271 µs in both runs.
- **What leaves the virtual machine is dear.** Ringing the disk's doorbell took 7 µs of a write, clearing fresh pages 4 and switching threads 5. None of them shows on one machine.
- **The start is the worst part.** For 20 to 40 s over 1% of the calls are refused. That alone would fail ten minutes.
- **The last node** in the first run was the one with most checkpoints, 24% of its core against 12 to 20. In the second, the host took 20 to 33% of the returned node's core for over a minute. That is too little to count as starved.
  Meanwhile some firms waited 16 s, 1,906 outcomes were unknown over the phase, and leaders were not even after two minutes.
- **Our mistake:** the first run's pause was inflicted while the node was still catching up from its kill, so it measured nothing.
