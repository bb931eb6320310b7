# Why p99 was missed with CPU to spare

**The problem.** At `4f32309`, 15,000 writes/s held on a fast machine and not on a slow one, and 25,000/s held on
neither (p99 159 ms on the fast one). Yet the nodes were 20 to 40% idle. The profile was flat, so there was no
one cost to remove. We looked at *when* the CPU was used instead.

All runs here are at full size, on one Xeon machine with one disk, beside other work. They are short.

## The collector

`GODEBUG=gctrace=1` at 25,000/s: each node collected every 5.5 s, and marked for 130 to 210 ms, with about half of
its one CPU. So some node was marking 14% of the time, and over a third of all calls pass through any one node.
That is p99 by construction.

Marking costs by the object, since each is a cache miss, and not by the byte. A busy node had about 300,000.

| Objects | Were | Now |
|---|---|---|
| Page frames, two objects each, and their records | 105,000 | Made in slabs of 64 |
| Deltas waiting for their file | 35,000 | Copied into recycled 64 KiB chunks |
| Entries kept for slow followers | 75,000 | A follower keeps 8, not 64 |
| Raft's state for 3,600 *sleeping* groups | 90,000 | A resting follower has no `RawNode` |

**Wrong guess:** we expected the first two rows to be most of it. They took marking from about 140 to 100 ms. The
other two took it to 65. The last was a surprise: "a quiet group does nothing" had been true of our code, and
false of the collector, which visited two dozen objects for each.

Left for [later](collector.md): recycling entries' and requests' bytes, which are most of the 17 kB allocated per write. Their
lifetimes run through Raft and through retries, and a mistake would corrupt data.

## Files, in the slack

An execution trace showed three flushes at once, each an operating system thread with the same claim on the CPU
as the SQL lane. Patching and writing back files is a sixth of a node's work, and nobody waits for it.

- **Kernel priorities** (`SCHED_IDLE`, nice) were rejected unbuilt. A starved thread may hold a lock, an inode or
  a Go processor that the rounds need, and the collector's pauses would wait for it.
- **A gate** was built (`internal/host/slack.go`). File work asks between two blocks whether a round is running,
  and holds no lock when it does. It stops asking when memory or the log is short, or a client waits for a file.

A node that falls behind now has a sixth more CPU to catch up with.

## Gathering from the first call

Calls used to gather until 50 ms after their database's *last turn*. Waiting 50 ms from the *first call* has the
same longest wait, and more calls in a turn for all but the busiest firms.

Each change was then undone alone, in alternating runs of 30 s at 26,000/s:

| | p50 | p99, ms | Refused | CPU, µs a write |
|---|---|---|---|---|
| **Kept** (`8875aac`) | 60, 57 | 140, 126 | 31, 7 | 160, 162 |
| No gate, and three flushes at once | 69, 67 | 181, 305 | 579, 5,263 | 160, 164 |
| Gathering from the last turn | 60, 74 | 139, 178 | 0, 0 | 166, 171 |

The gate saves no CPU, and decides whether the rate holds. We had reckoned that the new gathering would save
14 µs. It saves about 7. Both old designs are in `4f32309`.

## Write-back

A checkpoint wrote a file back 2 MB at a time. In a large file that is up to 500 scattered writes, and the disk saw
bursts of 90,000 a second, with the log's writes queued behind. The store now knows which blocks it changed, and
writes back 64 places at a time. **We could not show a gain**: in the next run the log's syncs took 10 ms at
90,000 writes a second and 35 ms at 20,000, so the disk's own moods were the larger effect. It stays, because it
bounds the queue on a slower disk.

The write-back also used to run inside the sync that `--slow-sync` serialises, so a whole file held up the log.
That, and not the 2 ms, was the likely cause of 3,977 elections in that bar. Write-back promises nothing, and is no
longer serialised; every `fdatasync` still is.

## What did not pay

Each node of one cluster ran with a different setting, and we compared their profiles.

| Tried | Result | Kept |
|---|---|---|
| Files written 4 KiB at a time, for small folios | Flushing 11.6% of the CPU against 13.0%, on a node whose other shares fell as much | No |
| 384 MB of pending deltas, not 192 | Flushing 10.2% against 13.0%, for 200 MB more memory | 256 MB |
| A head's cache of 64 blocks, not 256 | No difference, and 60 MB less | Yes |
| SQLite's cache at 192 or 384 KB, not 128 (microbenchmark) | 58 and 63 µs, 45 and 67, against 56 and 57 | No |
| Profile-guided optimisation | 74 s more to build; not run | No |

## What is left

At 28,000/s a write costs about 150 µs: 45% is SQL on the leader, 18% files, 11% HTTP, 11% Raft and the log, 8% peer
links, and the rest Go's runtime. No function has more than 6%, and the top ones are copies and first touches of
cold pages. The goal of 40,000/s needs 110 µs with the same headroom. The ideas that we have left are worth 1 to 6%
each: a head that keeps patches, one SQLite transaction per turn, a flat journal, a flat table of blocks.

## On a slow machine, the collector again

On five separate machines where a write costs 250 µs, nearly every second with calls over 150 ms had a collection in it. Marking some
135,000 objects took 70 to 240 ms there, every 6 to 8 s, and cost 200 to 500 slow calls when the node was 85% busy. One cluster
switched settings every 7 or 10 s under a steady load; each figure is the mean of about 36 seconds.

| Load | Setting | Calls a second over 100 ms | Over 150 ms | CPU, % |
|---|---|---|---|---|
| 15,000/s | **As it is** | 226 | 37 | 75 |
| | One Go processor, for gentler marking | 2,086 | 103 | 71 |
| | Rounds of 10 ms | 783 | 59 | 72 |
| 16,000/s | **As it is** | 392 | 53 | 79 |
| | Three processors; four | 362; 527 | 64; 118 | 80; 80 |
| 18,500/s | **As it is** | 3,049 | 652 | 82 |
| | Gathering for 28 ms at most | 1,794 | 618 | 85 |
| | Gathering only from 75% of the CPU | 3,058 | 1,270 | 85 |

Nothing paid. What would: a third of the objects are sleeping leaders' Raft state, and three fifths of what is allocated are the
bytes of entries and of calls. A larger heap would too, but an overloaded node already reaches 1.24 GB of its 1.5.
