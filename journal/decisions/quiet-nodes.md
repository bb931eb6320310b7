# A quiet node answers at once

Small batches prepare the log's blank space, the log syncs as often as the disk's budget allows, and rounds stay short until bursts of turns have been tried.

All runs are of five secure nodes of one CPU, on a virtual Xeon with eight CPUs to themselves. "Reference" is [a disk of 1 ms](reference-nodes.md).

## The problem

At 1,000 writes/s on a new log, the median write took 7.4 ms on a disk that needs one. The disk did 854 writes a second for 288 syncs, since the first write to a block of a new segment
makes ext4 write its journal. And [the log kept to 350 syncs a second](rounds.md#the-logs-syncs) beside an idle disk. One sequential writer in memory took 2.8 ms, nearly all of it that cap.

## Blank space

| Option | |
|---|---|
| Fill each new segment with zeros in the background | Not built. A new node would write 320 MiB, or else its first 64 MiB stay slow |
| Write zeros ahead of the log, from another goroutine | Not built. It races with the batches |
| **A small batch that reaches blank space writes 256 KiB of zeros after itself** | Kept (a889abcb). One sync in 64 is slow. An idle log writes nothing, and batches over 32 KiB prepare nothing |

The disk now does 1.07 writes for a sync, against 3.0.

## The cap

A batch is written at once unless the [disk's budget](disk-budget.md) is in debt, and 350 a second even then. Background work sleeps for the debt that it finds and then goes, so it wins:
in `TestTheLogHasWhatTheBackgroundLeaves` it keeps over four fifths of its rate. Letting the log probe for a higher cap was rejected, since a capped volume answers that with a stall of 100 ms.

A sync that returns within 50 µs has not reached the disk, and is no longer charged (3631f4e6). Otherwise a lone writer could not pass 1,300 a second.

| 600 small databases, one run each | Before | Both changes |
|---|---|---|
| Reference, 1,000/s: p50, p99 in ms | 7.4, 18.4 | 3.4, 8.3 |
| Reference, 200/s: p50 | 6.2 | 3.0 |
| Reference, 5,000/s | 7.9 | 3.7 |
| Reference, one sequential writer | 5.0 | 2.4 |
| In memory, 1,000/s | 3.4 | 1.8 |
| In memory, one sequential writer | 2.8 | 0.9 |

Nothing prepares a log in memory, so the last two rows are the cap's gain alone.

## The log's thread

On one CPU it wakes twice for each write, and each time waited for the round that was running. It now asks Linux for slices of 100 µs, which lets it in at once (00eac960).
At 15,000/s with rounds of 1 ms, in four alternating pairs, syncs rose from 402, 318, 349 and 385 a second to 425, 384, 420 and 450. The median went from 10.5, 13.9, 12.2 and 10.6 ms to 10.6, 11.8, 10.9 and 9.7.

A goroutine cannot ask for that. In three more pairs the median was 11.4, 10.8 and 11.6 ms with one, and 9.5, 9.8 and 10.7 with the thread, for 1 to 8 µs more a write. So `disk/syncer_linux.go` stays.

## The pace

Fixed paces under one load, on reference nodes at a quarter of the size, 5 s each. The cells have p50 and p99 in ms, and µs a write.

| Rounds; bursts, ms | 22,000/s | 30,000/s |
|---|---|---|
| 2; none | 27, 61; 217 | |
| 4; none | 30, 114; 199 | 73, 221; 171, and falling behind |
| 7; none | | 58, 109; 161 |
| 1; 10 | **23, 39**; 204 | |
| 2; 10 | 26, 44; 191 | |
| 2; 25 | 34, 60; 184 | **43, 95**; 159 |
| 4; 25 | 46, 72; 176 | 57, 120; 157 |
| 4; 50 | | 80, 188; 153 |
| 7; 50 | | 98, 249; 155 |

A millisecond of round adds 5.5 ms to a write, and one of burst under 1. So beyond 2 ms, bursts are the cheaper way to buy CPU, and `scheduler/coalesce.go` stays.
In three alternating pairs at 32,000/s, at a twentieth of the size, a write cost 151, 148 and 150 µs without bursts, and 144, 143 and 142 with them. p99 was 96, 82 and 156 ms, against 110, 95 and 68.
Rounds used to reach 4 ms at 92% of the CPU. They now begin at 78%, and reach 3 ms at 95% and 7 at 98%, which the wide shape needs, since it has nothing to gather. Bursts run from 86 to 97%.

Of four curves that took turns twice at each rate, the latest had the lowest median in five of six comparisons: 8.6 and 7.7 ms against the old one's 8.9 and 8.4 at 15,000/s, 13 and 18 against 20 and 21 at 22,000, and
22 and 32 against 25 and 37 at 29,000. But there its p99 was 118 and 104 against 65 and 91. So the curve that was kept begins as that one, and ends as one that had 59 and 75.

**A wrong guess.** On rented machines the kernel's threads took a seventh of each CPU, and nodes refused writes at 81% by their own count. We had the pace count the CPU as full whenever the rounds did not rest (dc182b86).
Beside a program that took 14% of each CPU, nine alternating pairs from 15,000 to 27,000/s showed no gain in latency or CPU, and it was removed (537b5114). Rounds lengthen by themselves, and late turns already start the bursts.

## What stands in the way

Of the 3.4 ms at 1,000/s, about 0.4 are the generator's: Go's timers send each request up to 1 ms late. With a generator that slept exactly, the median was 3.0.
It now does so up to 2,000/s (5d1997ce), and two phases of 8 s at 98a80523 had 2.9 and 2.8. That gain is the measurement's, not the server's.
By subtraction, the slowest of three disks takes 1.4, and seven hops between cold CPUs about 1. The other 0.6 are spent waiting for the batch before, since each disk is busy three fifths of the time.

One sequential writer in memory takes 1.0 ms on idle CPUs, in three runs of three, and 0.8 to 0.9 on CPUs that other work keeps awake. A profile at 1,000/s is flat: switching threads is the largest part, and no function of ours has 1%.
Spinning before each sleep was not tried, since it would spend a quiet node's CPU and mislead the pace.

Two batches in flight would save the 0.6. But [any header proves that all before it was durable](shared-log.md), which is how a start tells damage from a torn write. Damage to the last two batches would then pass for a tear, so it was not built.
