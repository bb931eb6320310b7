# Timer slack

A profile of three nodes under load put 8% of all samples in the Go runtime's `sysmon` thread. It
naps for 20 µs at a time after anything wakes it, and a node that works in rounds wakes it hundreds
of times a second. On one CPU each nap ends in two context switches.

The nap cannot be configured, but Linux's timer slack (50 µs by default) stretches it. CPU in µs per
write, with data in memory and a few dozen small databases, for three alternating runs of 8 s:

| Slack | One node on one CPU, 6,000/s | Three nodes sharing one CPU, 3,500/s | p50 of the latter |
|---|---|---|---|
| 50 µs | 97, 104, 98 | 224, 228, 218 | 18.7 ms |
| **250 µs** | 99, 84, 94 | 196, 178, 198 | 18.3 ms |
| 1 ms | 104, 96, 90 | 183, 185, 193 | 19.3 ms |

The gain is clear where nodes are woken often for little work, and within the noise on a single
busy node. 250 µs has most of it and adds no latency: a lone client's p50 was 0.5 ms with it.

Setting the slack of the `sysmon` thread alone did as well (236, 219, 200 against 191, 185, 185 with
1 ms), but takes `CAP_SYS_NICE` and a guess at the thread's id. A C constructor would run early
enough, but for every command, the load generator included. So `flotilla serve`, on one or two CPUs
and if nobody has chosen a slack for it, sets its own and executes itself again.
