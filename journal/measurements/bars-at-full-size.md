# The bars at full size

**The question.** Most figures for [twice the rush](twice-the-rush.md) and [failures at month end](failures-at-month-end.md) came from half size or a crowded machine. What does ab42e30 do at full size on a quiet one?

**The answer.** It held 25,000/s for 50 s, and not 30,000. Two of three clusters missed 15,000/s straight after the import. Five faults of thirteen met their bars. Every audit passed.
Later commits were not measured here.

**Method.** Fresh 32-core EPYC machines ran one cluster at a time, with the nodes' default flags. Times are in ms, "worst" is the p99 of the worst 10 s, and ∞ means that over 1% failed.

    flotilla bench month-end --reference --secure --node-cpus 0-4 --phases PHASES

| Run | Phases | Took, s | CPU seconds that the host withheld |
|---|---|---|---|
| A | `steady/3m,3xkill/10s,3xpause/10s,isolate/10s` | 787 | 22 |
| B | `steady/70s,steady@20000/50s,steady@25000/50s,steady/15s,rolling,stall-disk/15s,begin/25s,power-all/25s,wipe/10s,steady@30000/30s` | 873 | 14 |
| C | `steady/70s,pause/10s`, with `--backup` | 298 | 68 |

## Faults

The bars ask for ten faults of ten in the first three rows, and three of three in the rest. So "met once" is less than met.

| Fault | Bar | Measured | |
|---|---|---|---|
| Killed | Writes in 400; worst 150 from 1 s on; ready in 3,000 | 352, **777, 581**; 129, **154**, 139; 876, 956, 1,040. Nothing refused or unknown | **Missed** in 2 of 3 |
| Paused | Writes in 1,000; worst 150 from 2 s on | **1,599, 1,854, 1,545**; **202, 475**, 118. In all 5 refused and 13 unknown | **Missed** in 3 of 3 |
| Paused as the first fault, in C | The same | **1,027; 283**. 109 refused | **Missed** |
| Cut off | The same | **1,456; 332** | **Missed** |
| Rolling restart | Worst 150; nothing refused or unknown | 114; none | Met once |
| Stalled disk | Worst 150 from 2 s on | 69. 361 refused, and level 55 s after it recovered | Met once |
| Empty page caches | Nothing refused; worst 150 from 10 s on | None, but 16,682 calls found no connection; 64. Held from 7 s on | Met once, but for those |
| Power loss of all | A write in 6,000; worst 150 from 20 s on | 5,490; 73. Held from 16 s on | Met once |
| Returns empty | Worst 150; 50 MiB/s | **326; 47**. Level after 136 s, with nothing refused | **Missed** |
| A long absence, a slow disk, a cut link, three times the highest rate, a kill in the wide shape | | | Not measured |

## Rates

| Run | Load | p50 | p99 | Worst | Refused | µs a write | Busiest CPU | Busiest disk's operations, bytes | MB |
|---|---|---|---|---|---|---|---|---|---|
| A | 15,000/s for 180 s | 33 | **1,196** | ∞ | 8,307 | 290 | 88% | 52%, 49% | 1,414 |
| B | 15,000/s for 70 s | 27 | 148 | 253 | 0 | 283 | 86% | 53%, 47% | 1,404 |
| B | 20,000/s for 50 s | 34 | 81 | 92 | 0 | 218 | 88% | 52%, 49% | 1,405 |
| B | 25,000/s for 50 s | 37 | 90 | 98 | 0 | 178 | 90% | 32%, 45% | 1,385 |
| B | 15,000/s for 15 s | 16 | 43 | 45 | 0 | 279 | 84% | 42%, 56% | 1,372 |
| B | 30,000/s for 30 s, after the refill | 255 | **∞** | ∞ | 113,190 | 191 | 101% | 75%, 84% | 1,520 |
| C | 15,000/s for 70 s, with backup | 31 | **170** | 238 | 0 | 286 | 87% | 57%, 48% | 1,399 |

## In memory

Each build ran with its own generator, `--dir /dev/shm --scale 0.5` and no limit on memory, in the order of the rows. The host withheld at most 1.3 CPU seconds in a run, but 10 and 49 in the last two, which shared a machine with C.
Steps lasted 5 to 20 s, where the bar asks for 60.

| Build | Steps | p50 at 1,000/s | At 15,000/s | p99 at 25,000/s | 30,000 | 35,000 | 40,000 | Highest that held |
|---|---|---|---|---|---|---|---|---|
| ab42e30 | Down | 3.2 | 5.2 | 104 | ∞ | ∞ | 227 | 25,000 |
| 4e004ad | Down | 3.2 | 6.6 | 446 | 541 | ∞ | 219 | 20,000 |
| d1d15c9 | Down | 2.2 | 7.3 | | 91 | | | 30,000, the first tried |
| ab42e30 | Up | 3.4 | 6.1 | 56 | 78 | 99 | 95 | 40,000, the last tried |
| d1d15c9 | Up | 2.3 | 8.6 | 67 | 83 | 123 | ∞ | 35,000 |
| ab42e30 | Up | 3.4 | 14.3 | 289 | 158 | 545 | ∞, as at 45,000 | 15,000 |
| d1d15c9 | Up | 2.5 | 11.8 | 156 | ∞ | ∞ | ∞ | 15,000 |

**Stepping down was a mistake.** After 40,000/s had missed narrowly, `descend` gave up each lower step that missed within two seconds. Those steps start from rest, 3 s after an overload,
so they time a sudden start and not a rate.

## The bars for speed

| Bar | Measured | |
|---|---|---|
| In memory, 1.6 times the rate of d1d15c9 | 40,000 against 35,000, which is 1.14. Nothing higher was tried, but at 35,000/s a write costs 128 µs against 132. On the busier host neither held 25,000, and 20,000 was not tried | **Missed** |
| 30,000/s on reference nodes for ten minutes | 25,000/s for 50 s. Of 30,000, 25,886 were acknowledged | **Missed** |
| With backup for twenty minutes: p50 20, p99 50, worst 100 | Over only 70 s: 31, 170, 238. No gap, and a lag of at most 7.2 s | **Missed** |
| In memory, p50 under 4 at 1,000/s and under 10 at 15,000/s | 3.2, 3.4, 3.4; 5.2, 6.1, **14.3** | Met; met in 2 of 3 |
| 1.5 GB a node | At most 1,468 MB through the faults; 1,520 at 30,000/s; 1,535 and 1,555 in memory at 40,000/s, and 1,661 at 45,000 | Met at 15,000/s, **missed** at those rates |
| PostgreSQL, the wide shape, transactions, the cost of security, four CPUs, separate machines | | Not measured here |

## What is not explained

- **The first load after an import.** A had 53 seconds over 150, and more than 1% failed in seconds 5 to 10, 31 and 33 to 35 at least, with no election. B had five, its first five. C had 16, of which 13 in its first 20.
  The generator was not late. The disks did more operations then than later at 25,000/s, so cold pages are our guess.
- **Pauses take twice as long as at half size,** where 38b6ab0 took 801 to 939. These followed three kills, and a node that has seen stalls waits longer before it suspects a peer.
  The pause that came first took 1,027, which fits that cause. But it is one sample, after only 75 s of load.
