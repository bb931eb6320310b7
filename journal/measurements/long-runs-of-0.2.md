# Ten and twenty minutes, with backup

**Both runs missed their p99, and both passed their audits.** 30,000 writes a second missed whatever the host did. At 15,000 the misses mostly followed the CPU time that the host took away.

    flotilla bench month-end --reference --secure --backup --phases steady@30000/10m
    flotilla bench month-end --reference --secure --backup --phases steady@15000/20m,kill@15000/10s

Each ran once, on the last server of 0.2, at full size, 5 s after its import and first backup. The machine had 32 EPYC cores and ran nothing else, but for a minute of a browser at low priority in the second run.
The backup went to a directory on it. The first bar asks for two runs of two, so we made no second.

| | 30,000/s for ten minutes | 15,000/s for twenty | The kill after those |
|---|---|---|---|
| Acknowledged a second | 28,557 | 14,975 | 14,994 |
| p50, ms | 117 | 23. The bar is 12 | 46 |
| p99, ms | 5% of the writes were refused. The bar is 150 | 244. The bar is 50, and the user's target 150 | 508 in the worst 10 s. The bar is 150 |
| Calls refused | 933,407 | 25,817 | None; busy databases wrote again after 874 ms. The bar is 300 |
| µs of CPU for a write. The limit is 50 | 170 | 297 | 301 |
| The busiest node's CPU; the disks' bytes, of their limits | 97%; 51 to 55% | 89%; 43 to 49% | 94%; 45 to 54% |
| Elections | 0 | 0 | 1,208 |
| Time that the host took, of all that the CPUs wanted | 14% | 23% | |
| Acknowledged postings that the audit found once | 17,275,668 | 19,245,316 | |

## How much was the host

`vmstat` gave the stolen time for each 10 s, as a percentage of all 32 CPUs, of which the run used 24 to 29. We lined its clock up with the load's by the best fit, which favours the host as the cause.

| Stolen | Windows at 15,000/s | Their typical second's p99, ms | Windows with no second above 150 | Windows at 30,000/s | Their typical second's p99 |
|---|---|---|---|---|---|
| 0 to 1% | 37 | 33 | 27 | 20 | 359 |
| 2 to 5% | 32 | 61 | 19 | 25 | 395 |
| 6 to 12% | 21 | 103 | 6 | 9 | 374 |
| More | 29 | 116 | 3 | 5 | Over 1% refused |

- **At 15,000/s**, nine tenths of the refusals fell into 20 s in which the host took 25 to 40%. But ten quiet windows had a slow second too, and 960 calls were refused in two quiet ones near the end. We did not trace those.
- **At 30,000/s** no window held in every second. Most refusals came between seconds 270 and 390. That began with a stall of the host, and outlasted it.
  [An earlier run](../decisions/bucket-requests.md#regrouping-beside-month-end) had its worst stretch at about that time, when the backup regrouped its packs. This one was not profiled.

## What stands in the way

[Short runs without backup](comparisons-of-0.2.md) leave a tenth of the CPU at 30,000/s. Backup and expiring keys took about 9 µs a write in that earlier run, which is half of that tenth, and any stolen time takes the rest.
So the next bottleneck is still CPU: [the leader's turn](leaders-turn.md), at twice its floor, and then sockets and routing.
