# Why month end is slow for its first two minutes

**The question.** At [full size](bars-at-full-size.md), 15,000/s was worst straight after the import. Why?

**The answer.** Two things: pages that are cold, and a log that has not gone round yet. Neither is mended. d1d15c9 was not run beside it, so whether this is a regression is not settled.

All runs are single, secure, with backup, audited, and on a crowded machine. Five reference nodes at full size had a p99 of 91 ms over 150 s: 31 to 136 in each 5 s of the first 110, and 23 to 59 afterwards.
Three nodes with 240 busy firms at 9,000/s give each node the same load, and the same picture. The rest was measured on those.

## Cold pages

| Share of a node's CPU, % | At 20 s | At 100 s | At 245 s |
|---|---|---|---|
| Page faults, as the process grows to 1.4 GB | 7.3 | 0.5 | 0.5 |
| Leaders fetching pages | 5.9 | 2.5 | 1.6 |
| Checkpoints | 6.1 | 11.8 | 8.5 |
| Idle | 15 | 15 | 20 |

A node's turns waited for the disk some 380 times a second in the first 48 s, 170 in the next, and 100 after that. Its disk read 25 to 60 MiB a second for two minutes.

## A log that has not gone round

A new segment's blocks are only reserved. A sync of the log then took about 5 ms, on a disk that writes in 1, and about 2 ms from the time at which segments are recycled, some 130 s in.
We take that for the file system's journal, which must record each block's first write.

| Tried | Result |
|---|---|
| Writing zeros over the next segment, 256 KiB at a time and at twice the log's pace, so that an idle node writes nothing | From 48 to 96 s a sync took 2.1 ms against 5.0, and p50 was about 12 against 16. Over 150 s, p50 was 12.7 against 16.3, p99 73 against 83, and the worst 10 s 159 against 152: the first 20 s decide the tail. Worth building. It is left out because it has not been through the fault tests |
| Not counting the CPU that is used between rounds, as by checkpoints, towards bursts; or towards the pace of rounds either. Switched every 2 s in both of those runs | Bursts ceased, and latency was no better |

**The wrong guess** was the second: that checkpoints make the node think itself short of CPU, and so lengthen its bursts. Those were only 1 to 5 ms apart on average.

## Seen beside it

In the wide shape at half size, one run collapsed after a minute. The arena had grown to 940 MB, and Go's own overhead then took nearly all the room that the node leaves for garbage, so it collected up to three times a second.
`ceilingFor` should put that room on top of the overhead. That is not done.
