# Who gets the disk

**The problem.** Around every fault, p99 broke 150 ms in single windows while the CPUs were 60 to 80% busy. We had put
that down to the moods of the one disk under five nodes. Most of it was our own doing.

**How we knew.** Beside the nodes' metrics, a probe wrote and synced 4 KiB fifty times a second, and we read the kernel's
count of dirty pages. Slow calls came in the seconds in which the probe was slow. Then `fio` showed what the disk does by
itself: about 90,000 writes a second, but only 10,000 for some ten seconds in every minute. With 16 writes queued, a
sync took at most 55 ms even then. We queued up to 640, and the kernel added its own.

All figures are single runs at 15,000 writes/s and full size, on one Xeon machine, beside other work.

## Four causes

| Cause | How it showed | Change |
|---|---|---|
| **Ten checkpoints at once**, two a node, each with 64 writes queued | 60,000 to 90,000 writes a second for some seconds, then syncs of 10 to 20 ms on average | One slice at a time on a node, and then a rest as long as the slice took (`host/slack.go`) |
| **The kernel wrote back too.** It caches a file in pieces as large as the writes that made it, and counts a whole piece as dirty for one changed block. Imports wrote 32 KiB at a time | Dirty pages grew by 0.9 GB a second to the kernel's threshold, and stayed there. The disk took about 45,000 writes a second for 20,000 that were due | A copy is written 4 KiB at a time. Dirty pages now level off at 5.5 GB, below the threshold |
| **A starting node read its log with 8 MB asked for ahead**, and starved the others' syncs | 9,005 calls over 150 ms in the second of a restart; none afterwards | 1 MB ahead, none by the kernel, and 32 scattered reads at a time |
| **A log kept for an absent peer looked like a log that was filling**, so files were hurried just when a node was missing | From reading the code | Urgency goes by the oldest entry that waits for a checkpoint (`Engine.Patience`) |

Reading 1.3 GB of log beside the probe, twice each:

| | Seconds | Longest sync, ms |
|---|---|---|
| 8 MB ahead, and the kernel's | 0.86, 0.78 | 61, 41 |
| 8 MB ahead alone | 0.81, 0.78 | 52, 52 |
| **1 MB ahead** | 0.90, 0.90 | 2.1, 2.0 |
| Direct reads of 1 MB | 0.52, 0.69 | 1.6, 4.6 |

Direct reads would win, but replay then has to fetch each entry again, and we reckoned that at a million scattered reads.

The worst 10 s, in ms, as the changes went in:

| | Steady | A node away | It returns | Rolling restart | An empty disk |
|---|---|---|---|---|---|
| Before, `afaed21` | 101 | 295 | 186 | 177 | not run |
| One slice at a time | 87 | 103 | 367 | 194 | not run |
| Small writes, bounded reading, and truer load figures | 96 | 100 | 141 | 130 | 139 |

The second and third runs rested three times as long as a slice took. Checkpoints then fell behind, the log grew to 2.4 GB, and in
a rebuild they ended in a burst. On one CPU most of a slice's time is waiting for the rounds, so the rest is now a third of that. It
is given up altogether before the files lose any more of the CPU.

## The lap

Five nodes that restart together read five logs from one disk. With a lap of 60 s the first write came after 8.5 s, too near the
bar of 10. With 45 s it came after 6.5.

## When the disk cannot keep up

At 32,000 writes/s the disk, at about 400 MB/s, fell behind for good, and the logs filled after 110 s. Followers then dropped
entries, which made recoveries, and every leader handed over to a node as full as itself: 2,646 hand-overs, 168 elections and 7%
refused. Now a node refuses writes when checkpoints are 15/16 of the log behind, and leaves the rest to what its leaders send. It
hands over only to a node that is under 3/4. The simulator shows that; our one attempt to fill the logs again, at 33,000/s for two
minutes, held p99 at 116 ms instead.

## Wrong guesses

- **That small writes did not pay.** [We had tried them](tail-latency.md), measured only the CPU, and taken them out.
- **That the kernel flushes after 30 s.** On these machines it is 600. It was the threshold.
- **That freeing the log stalls the disk.** Deleting a file of 64 MB stops it for 10 ms, so the log now shrinks over some seconds. But
  the stalls that remain came with nothing deleted.

## What remains

Every minute or few, this disk answers nothing for 130 to 180 ms, whatever we ask of it. No write can be acknowledged meanwhile, and
one such stall puts 1,500 to 2,800 calls over 150 ms, where a window allows 1,650. With a disk for each node the other two replicas
would commit.
