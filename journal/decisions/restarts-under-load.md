# Restarts and take-overs at month end

The traces, and what followed from them, are in [a later entry](../measurements/failures-at-month-end.md).

**The problem.** Every fault broke p99. An earlier experiment on d1d15c9 traced two causes. A new leader replays minutes of deltas, which was taken for a slow query: one turn needed 22 ms of CPU and took 1,311.
And a stop folded the hot files, took over 30 s, and left a cold node, which was then given the most leaders. That rolling restart refused 3,793 calls.

## What changed

| Change | By itself |
|---|---|
| For a second after it inherits deltas, a leader's turns keep their priority for 100 ms of CPU, and no read overtakes them with a replay of its own | Not measured. The experiment had 460 to 630 ms, against 550 to 1,980 |
| The plan of a replay is allocated once | `BenchmarkTakeOver`, first posting, on a busy machine: 31, 20 and 41 ms, against 37, 37 and 46 |
| [A start reads outlines](quick-starts.md) | Ready after 0.8 s, against 7.3 |
| SIGUSR1 stops a node without any work on files | It exits after 4 to 5 s, nearly all of it the hand-over, which is spread over 4 s |
| A node says while it is cold. It is the last choice as a successor, and a restart waits up to 20 s for it | Not measured |
| Replays that calls wait for go youngest first | First write after a power loss at 5.6 s, against 13. But the mount was 2 s quicker too, and the figure is of one firm |
| Other replays go one at a time under load | No gain shown: the worst second after a return was 360 ms, against 479 |

The experiment's restart still wrote checkpoints, which took 7 to 13 s with the node out of its groups. Replaying afterwards keeps it away for about a second.
It is a signal and not a flag, since only at the stop is it known whether a start will follow. It exits 75, so that 0 still means plain files.

## Measured

Reference nodes, secure, at half size and 15,000/s, after 100 to 130 s of load. Each cell is one run. The machine's other CPUs were overloaded, and nodes were 80 to 86% busy before any fault.
Other changes landed between the columns. The audit passed in the last column, and for the first figures of the second. In the other two runs there was no time to finish it.

| | Before | After | After, with `--log-limit 550MiB` |
|---|---|---|---|
| Kill: busy databases write again | 1,364 ms | 610, [739](../plots/kill-long-span.svg) | [414](../plots/kill-short-span.svg) |
| Worst 10 s; refused | ∞; 847 | 375, 311 ms; none | 199 ms; none |
| Holds | never | from 7 s, never | from 7 s |
| Rolling restart: worst 10 s | | 643 ms | [241 ms](../plots/rolling-short-span.svg) |
| Refused; unknown; elections | | 516; 0; 28 | none |
| Empty page caches, after load: holds; refused | not in 20 s; 24,421 | [from 5 s](../plots/empty-caches.svg); 3,640 | |
| Power loss of all: a write; all busy databases | 12 s; 18 s | 13 s; 17 s, and [5.6 s; 14 s](../plots/power-all.svg) | |
| Pause: busy databases write again | 3.5 s | | |

**So no fault holds yet.** What remains, from the series and not from traces:

- *The second of a kill, and those in which leaders are handed back.* A follower is still not cheap to promote. Most of the work is now applying patches, to the pages that every posting changes and to those that have traded bytes with them.
- *The two seconds after a return.* The node reads its log at 118 MB/s, replays it and takes new TLS connections, while it already forwards a fifth of the calls.
- *A rolling restart.* With the long span a node was not warm within the 20 s, so three nodes led nearly everything, and had no CPU for that. The 28 elections were not looked into.
- *A power loss.* The file system's journal takes 2 to 4 s, and the deltas in the log 6 s more. Calls wait 3 s for a replay, and are then refused.
- *Empty caches.* The disk is at its limit for three seconds. Why calls were refused meanwhile was not looked into.

## The log's span

| In the steady phase | Span of 1,200 MiB | About 480 MiB |
|---|---|---|
| Written by the busiest disk, of which the log is 7 | 16, 18 MB/s | 25 MB/s |
| CPU for a write | 275, 260 µs | 274 µs |

Those single runs favoured the short span, so both ends were compared on a quiet 32-core machine: 4cce721, and the same with a span of 600 MiB.
The log's capacity, and so what a lagging follower can be sent, was the same. Reference nodes, secure, at half size; three pairs, each side by side, all audited.
Each ran 115 s at 15,000/s, a kill of 10 s, and 45 s at 30,000/s. The first pair was slower on both sides.

| Times in ms | 1,200 MiB | **600 MiB** |
|---|---|---|
| The last 40 s at 15,000/s: p99 | 79, 45, 46 | 72, 39, 39 |
| kB to disk for a write, then | 5.3, 5.3, 5.5 | 7.9, 8.0, 8.2 |
| Kill: busy databases write again | 852, 522, 558 | 534, 428, 643 |
| p99 of the 10 s away, the first second included | 254, 160, 166 | 229, 185, 182 |
| Worst 10 s after the return | 200, 142, 182 | 262, 136, 118 |
| Seconds from the return until every second holds | 40, 21, 24 | 18, 2, 3 |
| Memory around the kill, MB | 1,622, 1,594, 1,510 | 1,444, 1,428, 1,457 |
| 30,000/s: p99 | ∞, 157, 152 | 434, 140, 119 |
| Refused then | 35,732, 0, 39 | 12,910, 55, 0 |
| Share of the disk's bytes then, % | 22, 26, 27 | 25, 31, 30 |

**The span is now 600 MiB.** It writes half as much again, for the same CPU. It gains a calm return, less memory and a lower tail at 30,000/s.
We had expected it to mend the kill itself, and it does not.

The wide shape (half size, secure, one run each, on a crowded machine) did not tell them apart. Neither held 10,000/s, with p99 of 1,278 ms for the long span and 545 for the short.
At 15,000/s both ran out of CPU and fell into elections, the long span in its second minute and the short in its first, and neither recovered under that load.
They wrote the same, 5.2 to 6.5 kB a write. Both runs were ended before their audits. The two spans were not compared at full size, where the short one [took up to 80% of the disk's bytes](../measurements/twice-the-rush.md#full-size-once).
