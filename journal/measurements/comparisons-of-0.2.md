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
