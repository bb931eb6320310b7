# Checkpoints get an even share of the CPU

**Decision.** On a busy node of one CPU, the work on files has at least 12% of it, which rises to 35% as the log's patience runs out. While the CPU is short it also has no more. It pauses for a collection.

## The problem

That work ran only between rounds, or else flat out. With a tenth of the CPU idle it took all of that, which drove the [pace](late-pace.md) to its slowest. On a full core it got nothing until it was late,
and then four checkpoints competed with the rounds.

## Options

| | |
|---|---|
| The rounds rest on purpose | Not built. The work may then wait for the disk, and the CPU for both |
| Some rounds are shared with it | Not built. Those would take four times as long |
| **An allowance** (`pace.Allowance`) | The work runs between rounds if it can. Once a millisecond of its least share is owed, it runs beside them. Its time is the gaps between its calls of `Yield`, which need no system call |

The first version (0b4a40c0) saved up a millisecond at most. An overloaded node's rounds take 20, so it gave half the share. Work that waits now saves up through a round (e60d11de).

## What it showed

Three reference nodes at full size and 17,000 to 18,000 writes/s, which is about 30,000 on five, with each node's state logged once a second.

- **The first cycle is bound by the disk.** Followers must read 3.2 GB that no hot file has yet. They spent 7 to 9% of the CPU where 12 were allowed, fell up to 170 files behind,
  and had caught up after 90 s. In that run p99 was 99 ms over 140 s, and 133 in the worst 10 s, although each node was made to collect every 12 s on average.
- **A collection passed for a disk that stalls.** Slices took 30 ms, and the [disk's budget](disk-budget.md) fell to between 0.37 and 0.7 for seconds. Such slices are now excused (c6894f41).
- **The pause for a collection** was switched every 4 s, with one collection in each. The worst second's p99 had a median of 113 ms with it and 126 without at 18,000/s, in seven tries each, and 157 and 115 at 20,500/s, in three.
  So no gain is shown. It stays because, with one processor, any system call of that work holds the rounds up.

The share was not timed against its absence.
