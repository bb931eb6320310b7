# The pace waits later and less

**Decision.** Rounds begin to wait at 82% of the CPU and reach 2 ms at 96%. Bursts begin at 92% and reach 25 ms at 99%. Rounds grow to 7 ms only between 97 and 99.5%.

## The problem

In ten minutes at 22,500 writes/s, nodes were 11 to 13% idle and p99 was 143 ms. Any lump of work that lasted a few tenths of a second sent the pace to its slowest: rounds of 7 ms and bursts of 50.
By [its own table](quiet-nodes.md#the-pace) that buys 4% of the CPU over 2 and 25, for 150 ms of p99. A node that really lacks CPU has a queue, which fills its turns without any wait.

## Curves

Three secure reference nodes with 240 busy firms. All switched curves every 4 s under one load, and one was made to collect in each turn, so that every curve met the same lumps. The cells have the mean p50,
the median p99 of a second, and the median of each turn's worst second, in ms. A cell stands for three to seven turns.

| Rounds; further; bursts | Full size, 18,000/s | 20,500/s | Half size, 20,000/s |
|---|---|---|---|
| As it was: 3 ms at 78–95%; 4 at 95–98; 50 at 86–97 | 38, 92, 113 | 47, 111, 157 | 38, 89, 109 |
| 3; none; 25 at 86–97 | 36, 72, 124 | 41, 90, 199 | |
| 2; none; 14 at 86–97 | 28, 52, 109 | 45, 139, 167 | |
| 2; none; 25 at 90–99 | 27, 65, 82 | 35, 86, 112 | 33, 72, 110 |
| 2; 4 at 97–99.5; 25 at 90–99 | | | 33, 90, 137 |
| 1.5 at 82–97; none; 20 at 93–100 | | | 29, 52, 122 |
| 2 at 84–97; 4 at 97.5–99.5; 25 at 93–100 | | | 28, 61, 86 |

Every later curve has a lower median. The worst seconds are too noisy to rank them. The one that was kept (83bad179) lies between the fourth and the last, and keeps rounds of 7 ms for the wide shape, which has nothing to gather.
There, with 3,600 databases at a fifth of the size and 10,000/s, it had 11.8, 26 and 44 ms against 12.7, 30 and 41.

## Two faults of the collector's

- **A busy node took itself for idle.** That went by garbage alone, under 4 MB a second, and a write has become so cheap that a lone node left no more at 7,000 a second. It then collected on all processors and gave back
  its huge pages, three times in 13 s. An idle node must now also use under a quarter of a CPU (ab01fb83).
- **The first large collection was Go's own,** on three processors, since the last had come before the load and found little. A third of what has been allocated since now counts as live (b24b836b).

**The [collector's slack](collector.md#go-never-begins-first) stays.** On a lone node of 1,000 MiB at 7,000 writes/s, one run each, collections came 17.9, 16.3, 16.0 and 15.6 s apart with it,
and 12.4, 17.2, 14.2, 13.9 and 13.6 without. None in those runs was an idle node's.
