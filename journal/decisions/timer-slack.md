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
busy node. We first chose 250 µs.

Setting the slack of the `sysmon` thread alone did as well (236, 219, 200 against 191, 185, 185 with
1 ms), but takes `CAP_SYS_NICE` and a guess at the thread's id. A C constructor would run early
enough, but for every command, the load generator included. So `flotilla serve`, on one or two CPUs
and if nobody has chosen a slack for it, sets its own and executes itself again.

## From 250 µs to 2 ms

`perf` misled us about what was left. Its own timer and the monitor's fall into step, so the monitor got
0.3% of the samples at 4,000 Hz and over 5% at 3,000. The kernel's own count, in `/proc/PID/task/*/schedstat`,
has no such fault. For nodes of one cluster at 25,000 writes/s:

| Slack | The monitor wakes, a second | Its share of the CPU | All context switches, a second |
|---|---|---|---|
| 250 µs | 1,651 | 3.0% | 4,950 |
| 1 ms | 878, 875 | 1.1%, 1.1% | 3,464, 3,473 |
| **2 ms** | 465, 466 | 0.7%, 0.6% | 2,506, 2,512 |

Each waking also costs the thread that it interrupts, and in a virtual machine the timer is the hypervisor's.

The price is that the monitor is also what takes a Go processor from a thread that waits in a system call. With
two processors, the log's sync and a file's would have left the CPU idle for up to 4 ms. So the calls that are
known to wait give their processor up themselves (`internal/disk/wait_linux.go`).

In alternating runs at 15,000/s a write cost 207 and 211 µs with 250 µs of slack, 204 with 1 ms, and 194 and 184 with 2 ms.
p50 was 29 to 30 ms in all, and a lone client's 0.4 ms with 2 ms. Beside long reports, index builds and a killed node, one run
each, p99 was 81, 80 and 56 ms with 2 ms, and 79, 75 and 69 with 250 µs. The data was in memory.
