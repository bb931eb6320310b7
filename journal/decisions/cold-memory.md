# Cold memory

**The problem.** A write cost about 180 µs over all nodes, in a flat profile whose top was first touches of memory.
A node comes to each database only every few tens of milliseconds. On the test machine, in huge pages:

| Cold memory | ns |
|---|---|
| Following one pointer | 259 |
| Prefetching one cache line among many | 11 |
| Prefetching a 4 KiB page | 306 |
| Copying a page from it, or into it | 656, 581 |

So one pointer costs about half a page, and two dozen prefetches cost one pointer.

## How we measured

The microbenchmark was too noisy, and its data too warm. Whole runs varied by a fifth with the machine's other work.
So the nodes of *one* cluster ran different builds, and `perf` at 1,000 Hz divided each node's time by what it did.
Even so, equal nodes differ by 3 to 9 µs in the leader's share of a write. All runs have 400 busy databases at 0.15 of their size, in
`/dev/shm`, so files cost less than on a disk, and nothing here says what the changes do to syncs.

## Kept

- **SQLite keeps no pages between turns.** A page used to be cold twice, in SQLite's cache and in the head. Now it is
  copied from the head once a turn, into memory that the last turn has just freed. A database that has turn after turn
  keeps its pages. [posting-cost.md](../measurements/posting-cost.md) tried this and saw a loss; it pays only with the next item, and then
  little: the leader's share was 59.6 and 60.4 µs against 62.1 and 62.2 at 18,000/s, and no different at 25,000/s.
- **A turn begins by prefetching** its calls, the statements that the last turn ran, and the way to the blocks that the
  last two both used. The allocator notes where SQLite put each statement. The blocks' images follow one at a time, while
  SQLite works on the one before. For that the head's map became a table, which can say where a search will look.
- **The diff compares a whole block at once**, into bitmaps, with AVX2. The format is the same.
- **A flush prefetches its deltas and sorts by radix.**

Together, for five nodes of each build at 20,000/s, in µs a write:

| | SQLite | Reading the head | Writing it | Sealing | Rest of the turn | Flushing |
|---|---|---|---|---|---|---|
| Before | 27.3–30.5 | 11.0–13.0 | 7.1–8.3 | 8.3–9.1 | 9.7–11.3 | 12.2–15.4 |
| After | 21.0–24.1 | 16.4–17.2 | 4.5–5.6 | 6.4–6.8 | 12.1–13.3 | 10.4–12.6 |

Two things came later. The head at first prefetched all blocks of the last turn, including leaves that would never be
used again. And a delta's memory is now used again once it has committed; deltas as sealed were a tenth of all allocation.
With both, the leader's share at 25,000/s was 55.0 to 58.6 µs against 58.2 and 61.2.

## What did not pay

| Tried | Result |
|---|---|
| Prefetching groups and their Raft state before a frame or a synced batch | The engine's loop 24.4 to 27.4 µs, against 27.1 and 27.3 |
| Profile-guided optimisation | 148 to 165 µs in all, against 155 and 155 |
| The program's code in huge pages | The leader's share 68.9 and 70.2 µs, against 70.6. Weak: all ran the same file, and may have shared its pages |
| A few frames that go round from write to seal, so as to stay warm | 54.1 to 54.6 µs, against 52.4 and 53.0 |
| `SCHED_BATCH`, and one Go processor, once more | 137 and 143 µs, and 133, against 134 and 136 |
| No lookaside memory in SQLite, alone (microbenchmark) | 53.4 and 55.1 µs against 52.1 and 52.9. It is off all the same, so that the allocator sees the statements |

`SCHED_BATCH` and one processor each looked a tenth cheaper in runs of their own. That was the machine.

**The wrong guess** was that prefetching would remove a third of the cost, since about that much of the profile is
at first touches. It removed about a twentieth: much of that is whole pages, which come at the memory's speed however
they are asked for. The largest gain was elsewhere, and the first profile hid it: [timer-slack.md](timer-slack.md).

**Not built.** One SQLite transaction per turn, with a savepoint per call: a savepoint copies each page as the journal
does, so only the repeated writes to the head would go, which we put at 3 µs. A flat journal needs another `journal_mode`,
which clients can see, for about 2. A head that keeps patches would have to take its old images from that journal. A delta
that moves bytes cannot be replayed onto a torn block.

## In all

With the timer slack, `afaed21` against `8688a77`, which has other work too. Alternating runs of 12 s, all audited:

| | CPU, µs a write, before | After | p99, ms, before | After |
|---|---|---|---|---|
| 15,000/s | 199, 208, 242 | 165, 179, 168 | 62, 72, 181 | 49, 57, 54 |
| 25,000/s | 136, 147, 163 | 127, 129, 123 | 113, 124, over 1% failed | 90, 137, 77 |

The third run before was probably disturbed. Side by side at 18,000/s, five nodes of the old build cost 143 to 148 µs a
write and five with these changes 124 to 132: **12% less**.
