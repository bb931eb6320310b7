# Twice the rush, and a failure at month end: where they stand

**The question.** The aims were 30,000 writes/s on reference nodes, and no 10 s with p99 over 150 ms through one failure. How far is 38b6ab0 from them, and from d1d15c9?

**Method.** A quiet 32-core EPYC machine ran both builds side by side, three times. Each had 16 CPUs, which were swapped between rounds, and its own build's generator:

    flotilla bench month-end --reference --secure --scale 0.5 --disk-size 8GiB --serve-flags "--log-limit 1850MiB" \
        --phases steady@15000/40s,kill@15000/10s,steady@30000/25s,pause@15000/10s

Only the new build had the pause. All six audits passed. Times are in ms, and ∞ means that over 1% failed.

| | d1d15c9 | 38b6ab0 |
|---|---|---|
| **15,000/s**: p50 | 34, 24, 26 | 22, 17, 18 |
| p99 | 133, 68, 82 | 76, 52, 53 |
| Worst 10 s | 161, 84, 98 | 88, 62, 62 |
| kB to disk for a write | 3.5, 3.8, 3.6 | 6.6, 6.8, 6.7 |
| **30,000/s**: acknowledged a second | 25,810; 24,764; 24,050 | 29,665; 29,980; 29,812 |
| p50 | 96, 110, 130 | 87, 60, 69 |
| p99 | ∞, ∞, ∞ | 885, 160, 188 |
| Refused | 112,107; 137,444; 158,368 | 5,545; 0; 843 |
| µs of CPU for a write | 191, 200, 207 | 164, 157, 161 |
| **Kill**: busy databases write again | 1,757, 517, 526 | 418, 440, 376 |
| p99 of the 10 s away | 987, 153, 189 | 137, 158, 135 |
| Worst 10 s, the return included | ∞, 383, 557 | 186, 201, 136 |
| Refused; unknown | 3,510, 0, 0; 67, 84, 150 | none; 122, 88, 91 |
| Ready | 3,663, 2,865, 2,594 | 794, 700, 477 |
| **Pause**: busy databases write again | | 939, 801, 853 |
| Worst 10 s, the first second included | | 233, 186, 234 |
| Worst 10 s after it ends | | 125, 118, 133 |
| Refused; unknown | | 0, 26, 41; 157, 168, 178 |
| Most memory, MB | 1,392, 1,480, 1,512 | 1,487, 1,474, 1,476 |

**30,000/s did not hold here:** the busiest node used 95 to 98% of its CPU. It did for 45 s, in two runs of three on another such machine, when [the spans were compared](../decisions/restarts-under-load.md#the-logs-span).
One kill of three held throughout. Those earlier kills came after 115 s of load, took 428 to 643 ms, and none held.

## In memory

The same two builds at half size with the data in memory, three pairs side by side, audited, in phases of under a minute.

| | d1d15c9 | 38b6ab0 |
|---|---|---|
| Highest rate that held | 25,000; 25,000; 25,000 | 30,000; 35,000; 35,000 |
| p50 at 1,000/s | 2.3 | 3.2 to 3.3 |
| p50 at 15,000/s | 14.5, 11.1, 11.5 | 12.3, 6.4, 6.4 |

## Full size, once

4cce721 with the span of 600 MiB, insecure, on a crowded machine. The run was ended before its audit finished, so these are only hints.

| In this order | p50 | p99 | Refused | Busiest disk's operations, bytes |
|---|---|---|---|---|
| 15,000/s for 15 s | 32 | 84 | 0 | 39%, 41% |
| 25,000/s for 45 s | 62 | 498 | 584 | 44%, 44% |
| 25,000/s for 30 s | 131 | 412 | 572 | 62%, **80%** |
| 30,000/s for 30 s | 138 | 492 | 2,819 | 48%, 71% |

Memory reached 1,578 MB. At this size and these rates the short span leaves the disk little room, and the long one was not run beside it. That comparison is the next to make.

## At 7d1c63f, once

With [cheaper entries](cost-of-an-entry.md), [gentler marking](../decisions/collector.md#gentler-one-processor-while-marking), longer rounds and a span that follows the log. Two clusters ran side by side on 32 cores,
whose host kept them waiting for 56 CPU seconds in six minutes. All three audits passed. Each group of rows is one run, in this order.

| | Acknowledged a second | p50 | p99 | Worst 10 s | Refused | µs a write | MB |
|---|---|---|---|---|---|---|---|
| **Full size**, reference, secure: 15,000/s for 30 s | 15,036 | 37 | 97 | 110 | 0 | 286 | 1,403 |
| 30,000/s for 50 s | 29,805 | 120 | 709 | 885 | 86 | 159 | 1,438 |
| The next 50 s, with 45 elections | 27,227 | 414 | ∞ | ∞ | 134,347 | 181 | 1,425 |
| The next 50 s | 29,399 | 155 | ∞ | ∞ | 29,911 | 163 | 1,424 |
| **Wide**, reference, `--scale 0.1`: 15,000/s for 50 s | 14,978 | 26 | 116 | 177 | 0 | 278 | 1,397 |
| The next 50 s | 14,989 | 21 | 81 | 118 | 0 | 275 | 1,485 |
| **In memory**, half size, nodes of 10 GiB: 15,000/s for 10 s | 14,991 | 7 | 24 | 24 | 0 | 263 | 838 |
| 30,000/s for 20 s | 29,901 | 59 | 289 | 381 | 962 | 155 | 1,283 |
| 35,000/s for 30 s | 34,914 | 52 | 204 | 317 | 421 | 133 | 1,571 |
| 40,000/s for 30 s | 39,701 | 55 | 512 | ∞ | 7,338 | 117 | 1,743 |
| 45,000/s for 15 s | 43,749 | 69 | ∞ | ∞ | 14,292 | 111 | 1,743 |

The wide shape holds at that size, though not in every ten seconds. **Full size does not hold 30,000/s.** The busiest node was at 97 to 100% of its CPU. The first node's disk, the only one
looked at, was at 49 to 62% of its bytes, so the longer span has given it room. But it read 520 to 1,070 times a second, and as often at 15,000/s. Our guess is that leaders' pages no longer fit the page cache.
The garbage's room, up to 640 MiB, comes out of that cache, so a smaller one is the first thing to try.

## What this does not show

- The phases are far shorter than the ten minutes that [the rules](../../docs/internals/benchmark.md#the-rules) ask of a published figure. No key expired, and backup was off.
- The kill came after 45 s of load, when d1d15c9's log was still short, which flatters it. It had also made few checkpoints by then, so its bytes for a write are low.
- The generators differ: the new one paces its TLS handshakes. The two clusters shared the machine's caches and memory.
- Nothing ran on separate machines, and PostgreSQL was not run.
