# 0.2 against PostgreSQL and 0.1

Each section ran on a fresh, quiet 32-core machine (AMD EPYC), one cluster at a time and alternately, so compare only within one. Times are in ms.
† marks a run in which the host kept the machine's CPUs waiting for over a minute in all.

## Against PostgreSQL

**Flotilla held five times the rate of [hand-sharded PostgreSQL](../../docs/internals/benchmark.md#postgresql), and its median at 1,000/s was no higher.**

![p99 and p50 against the offered rate](../plots/against-postgresql.svg)

    half="--reference --scale 0.5"
    flotilla bench month-end $half --warm-up 10s --rate 30000,37500,45000 --phases steady@15000/60s,steady@1000/60s,ascend/60s
    go run ./tools/postgres-bench $half --warm-up 20s --rate 7500,10000,12500 --phases steady@5000/60s,steady@1000/60s,ascend/60s

Neither had TLS or backup. PostgreSQL was Debian's 15.18, with [the settings that did best](release-comparisons.md#postgresqls-settings). All six runs passed their audits.

| | Flotilla | PostgreSQL | Ratio of the medians | Bar |
|---|---|---|---|---|
| Highest step that held for 60 s | 37,500; 37,500; 15,000† | 7,500; 7,500; 5,000 | 5.0 | 5: met, with nothing to spare |
| p50 at 1,000/s | 3.17, 3.15, 3.41† | 3.41, 3.39, 3.44 | 0.93 | 1.5: met |

The steps are coarse: both systems' limits lie between the step that held and the next, so the true ratio may be anywhere from 3.8 to 6. Flotilla's own bar at 1,000/s, a p50 under 3 ms, is **missed**.

Each cell is p50, p99 and µs of CPU for a write. A step that cannot hold ends early, after the time in brackets.

| Writes/s | First run | Second | Third |
|---|---|---|---|
| **Flotilla** | | | † |
| 1,000 | 3.2, 9.0, 1,287 | 3.2, 9.2, 1,291 | 3.4, 16, 1,404 |
| 15,000 | 7.0, 15, 275 | 6.7, 14, 274 | 6.9, 15, 274 |
| 30,000 | 18, 53, 152 | 20, 58, 153 | 93, **1,057**, 176 (6 s) |
| 37,500 | 25, 99, 125 | 31, 125, 126 | |
| 45,000 | 35, **201**, 107 (33 s) | 50, **over 1% refused**, 112 (10 s) | |
| **PostgreSQL** | | | |
| 1,000 | 3.4, 7.0, 1,068 | 3.4, 12, 1,069 | 3.4, 6.0, 1,070 |
| 5,000 | 8.4, 19, 517 | 8.5, 18, 535 | 8.7, 19, 542 |
| 7,500 | 9.5, 121, 429 | 9.7, 35, 451 | 11, **510**, 457 (8 s) |
| 10,000 | 14, **410**, 406 (13 s) | 17, **494**, 404 (5 s) | |

- **Flotilla ends on its CPUs**, which were 97 and 99% busy at 45,000/s, with the disks under half of their limits. At 37,500/s it refused 219 and 183 calls, and its worst 10 s had a p99 of 157 and 166.
- **Its third run** had its CPUs kept waiting for 312 s in all, against under 10 in the other five. At 30,000/s it has a tenth of its CPU to spare, so it does not hold that rate on such a host.
- **PostgreSQL ends on its tail.** In the steps that it missed, its busiest CPU was at 70 to 84% and its disks at a third of their operations, on average. We did not trace its stalls.
  Those steps ended within 13 s of a step up, so a gentler rise might have let it hold 10,000/s, as it once did [with 500 databases](release-comparisons.md#postgresqls-settings). Its worst 10 s at 7,500/s had a p99 of 274 and 176.

## Against 0.1

**0.2 keeps p99 under 150 ms in every 10 s through a kill and a pause, which 0.1 never did. It misses the bars for the takeover's time and for CPU.**

![p99 by the second through a kill](../plots/kill-at-peak.svg)

    flotilla bench month-end --binary BUILD --reference --secure --warm-up 10s \
      --phases steady@15000/20s,kill@15000/10s,pause@15000/10s,steady@30000/20s,steady@40000/15s

These are at full size, without backup, and 0.2 made the load for both. The last step of 0.1 (8c37632c) was 35,000/s. Since it [often fails its import](../bugs/import-runs-out-of-time.md), it was built
without the call of `sqlite.Verify` that checks an imported file. No write passes through that. All six runs passed their audits.
The kill came about 45 s into the load, and not after the three minutes that its bar allows. The host kept the CPUs waiting for 531†, 34 and 6 s in the runs of 0.1, and 26, 5 and 56 s in those of 0.2.

| | 0.1: first†, second, third | 0.2 | Bar |
|---|---|---|---|
| 15,000/s: p50 | 89, 27, 27 | 11.6, 10.3, 14.8 | 12: **missed** once |
| p99 | 317, 72, 72 | 28, 24, 35 | 50: met, for 20 s |
| p99 of the warm-up | over 1% failed, 1,327, 1,122 | 369, 264, 379 | |
| **Killed:** its busy databases write again | 837, 589, 598 | 275, 379, 329 | 300: **missed** twice |
| Worst 10 s, p99 | over 1% failed, 389, 230 | 90, 69, 114 | 150: met |
| Level after the restart, s | 9.7, 11.0, 10.6 | 9.3, 9.1, 9.0 | |
| **Paused:** they write again | 1,491, 2,468, 2,499 | 426, 364, 530 | 500: **missed** once |
| Worst 10 s, p99 | 541, 2,376, 1,008 | 108, 70, 112 | 150: met |
| Calls refused in the two faults | 2,057, 55, 0 | 0, 0, 0 | |
| 30,000/s: p50 | 117, 76, 76 | 27, 34, 37 | |
| p99 | over 1% failed, 231, 180 | 224, 113, 98 | 150: **missed** once |
| µs of CPU for a write | 167, 156, 158 | 157, 157, 159 | |
| The last step: acknowledged a second | 23,661, 34,728, 27,582 | 37,278, 39,770, 39,770 | |
| µs of CPU for a write | 211, 139, 177 | 136, 123, 123 | |

As in every fault, calls that were sent to the failed node are left out. Neither version held its last step.

**Near saturation a write costs 0.78 of what it did, where the bar is 0.7.** That takes each run's cheapest step, since refusals make the steps beyond it dearer: 167, 139 and 158 µs against 136, 123 and 123, and then the medians.
The best run of each gives 0.88, and those are the most alike, with 99% of the load acknowledged and CPUs 98% busy. At 30,000/s the two cost the same, because 0.2 spends what it saves on shorter rounds.
[The leader's turn](where-the-time-goes.md#what-stands-in-the-way-now) was the largest part in the last profile.

### One writer

After each of those runs, one client posted to one database for 4 s, a write at a time, on five secure nodes in memory.

    flotilla bench month-end --binary BUILD --secure --dir /dev/shm --databases 10 --busy 4 --scale 0.5 --warm-up 0 --phases single/4s

| | 0.1 | 0.2 | Bar |
|---|---|---|---|
| p50 | 2.85, 2.85, 2.85 | 0.88, 0.79, 0.76 | 0.8: **missed** once |
| p99 | 4.5, 3.4, 3.4 | 1.5, 1.2, 1.2 | |

**Not run:** the wide shape, and faults through the Go client.
