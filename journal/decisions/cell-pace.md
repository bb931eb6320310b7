# The pace of a full node

**Decision.** Each node still paces itself. Its rounds stay short while it is full, and the waiting goes into the line for turns, where a write meets it once and not six times.
The work on files gives way to that line, and the log fills its next segment ahead. Pacing by the cell's busiest node was built (bcd88a0f), gained nothing here, and was removed (613cbeaa).

## The problem

On [robbed nodes](../measurements/robbed-cores.md) at 15,000 writes/s, p50 was 47 ms and p99 132. From second to second, p50 was about 6.5 times the gap between two syncs of the log, which was 5 to 10 ms on a disk that needs one.
An entry had 1.4 to 1.6 writes all the while. So the waiting bought little gathering, and was spent in long rounds.

## How it was measured

A throwaway build stamped one write in 32 at each stage, and switched between variants every one or two seconds, on all nodes and under one load. A variant's first 200 ms are left out.
All runs are of secure reference nodes, and the host took under 1% of their CPUs. **None is at full size**, so the rate or the stolen share was raised until the nodes were as full.

| Run | Nodes, size, databases | Writes/s | Taken from each CPU | Audit |
|---|---|---|---|---|
| A | 5; 0.1; 1,000 | 17,000 | A quarter | Passed |
| B | 5; 0.3; 3,000 | 17,000 | 0.3 | Cut short |
| C | 5; 0.3; 2,000 | 17,000, and then 19,000 | A quarter | Cut short |

*A second's p99* is the median over a variant's seconds. The p99 of a whole variant depends on whether a collection or a lump of other work fell into it, and 20 s are too few to rank those.

## Where a write's time goes

Run C at 17,000/s, 24 s of each, in ms. The typical write is the mean of the middle tenth. Both have the filled log.

| | Before: typical | The slowest 1% | After: typical | The slowest 1% |
|---|---|---|---|---|
| The client, the port's socket and the way out (the mean, by subtraction) | 4.8 | | 3.7 | |
| Forwarding to the leader | 3.6 | 9.2 | 2.7 | 5.2 |
| Gathering for a burst | 3.1 | 24.8 | 3.7 | 24.2 |
| The line for a turn | 1.8 | 17.6 | 2.0 | 26.5 |
| The turn | 0.2 | 0.8 | 0.2 | 0.6 |
| The rest of its round | 2.2 | 11.5 | 1.3 | 4.1 |
| Until two replicas have synced it | 11.3 | 19.8 | 8.5 | 12.8 |
| (The leader's own sync, meanwhile) | (4.0) | (7.7) | (3.6) | (6.9) |
| Until the third has, or the keepers | 7.7 | 15.2 | 5.8 | 8.4 |
| Back to the first node | 2.2 | 4.3 | 1.8 | 2.9 |
| **At the client: p50, p99** | **36.5** | **97.5** | **29.5** | **72.5** |

A sync takes 3.3 ms as the rounds see it: 0.1 to wake its thread, 1.6 for the write, and most of the rest until a round notices.

## What each change gains

| Change | Run | Without: p50; a second's p99; p99 | With |
|---|---|---|---|
| [A lone worker gives the turns back](../bugs/lone-worker-keeps-the-turns.md) | A | 25.0; 48; 58 | 23.7; 47; 56 |
| | B | 43.7; 88; 202 | 39.9; 94; 131 |
| A round begins turns for 1 ms and not 2, and for longer as they wait | B, without bursts | 38.9; 101; 185 | 34.0; 77; 108 |
| Files give way while calls wait | C, in the first cycle of checkpoints | 32.7; 82; 114 | 29.6; 67; 78 |
| | C, later | 28.6; 59; 63 | 28.7; 58; 70 |
| **Those three** | C, 17,000/s | 36.5; 81; 98 | 29.5; 63; 73 |
| | C, 19,000/s | 36.7; 75; 95 | 28.7; 58; 70 |
| The log fills its next segment | B: three nodes did, beside two that did not | A sync took 4.5 to 6.5 ms | 3.0 to 4.2 |

**The length of a round.** On a full CPU the pace does not set it. A round is its SQL, and all else that has arrived meanwhile, and SQL is a third of the work. So 2 ms of it made rounds of 6.
In these runs its time grew by a twentieth or an eighth of the wait for a turn, up to about 3 ms. It now grows by a quarter, up to 6: see the limit below. With 0.3 ms, p50 was no lower and the line was longer.

**Files.** In a profile of run B a line passed 55 ms seven times. One had a collection, and in three the work on files took 12 to 18% of the CPU, against a mean of 3.
It may now put off 60 ms of [its share](even-checkpoints.md), which is half a second's. A node on which calls always wait gives it what it had before.

**Blank segments.** A log that grows writes to space that was only reserved, for the first 110 s of a month end. [Small batches prepare it](quiet-nodes.md#blank-space), but a busy log passes their zeros in eight batches.
So one sync in ten took about 13 ms, and larger batches each waited for the file system's journal. A chore now writes 1 MiB of zeros to the next segment for each 768 KiB of log. That doubles the log's bytes while it grows, unless its batches pass 256 KiB.

## What did not pay

| Tried | Result |
|---|---|
| Rounds follow the busiest peer, from 95% of its CPU | C, with 0.36 taken from one node and 0.15 from another: 13.5; 52; 68, against 13.6; 53; 66. But it hardly acted: see below. On three nodes that lost about 0.6, 0.25 and 0.25, with that floor lowered: 50; 119; 151, against 50; 123; 235 |
| Rounds of 2 ms at every node, which is the most that this could do | B, with 0.4 taken from one node alone: 16.1; 46; 88, against 10.5; 53; 115. Frames fell from 4,500 a second to 1,700, and the CPU by 12% |
| No overtime, and a lone worker that never waits for a burst | C, with the busiest peer too: 29.6; 67; 78, against 29.5; 63; 73. At the limit it refused more |
| Counting on half of a CPU, and not on 0.7, however little is left | Those three nodes: 50; 123; 235, against 49; 100; 158 |
| Always asking the keepers, so as not to wait for the third replica | That wait was 6.0 ms, against 5.1 to 5.9. Keepers take a further sync, on nodes that are robbed too |
| The end of a sync begins a round | A, with rounds of 3 ms: p50 32.0 against 33.5. Shorter rounds gain more |
| A timer for each database in place of bursts, 20 ms each | 2.4 calls a turn against 2.0, for the same CPU and 5 ms more |
| Watching a round's turn every 20 ms, and not every 4 | 400 fewer switches of thread a second, and no less CPU |

Over loopback the sender pays for a packet's arrival. On separate machines the receiver does, so the first two rows may yet pay there: the trial on five of them saved 9% of the CPU.
A node that has lost over 0.3 of its CPU also never counts as full, because of the floor in `machine/available.go`. Its rounds still grow with its line.

**Wrong guesses.** We suspected the controllers of taking a robbed node for fuller than it is. But the pace averaged 1.2 ms and bursts 4, while a full node's rounds took up to 7 by themselves. At full size it was not traced.
A model of five nodes then said that a plain queue would beat bursts and overtime by a tenth, and real nodes showed no difference.

## What it costs elsewhere

Three nodes, the old and new taking turns. Each cell has p50 and p99, in ms.

| | Before | After |
|---|---|---|
| 600 writes/s, which stands for 1,000 | 3.0, 7.8 | 3.0, 7.8 |
| Pages of ten reads beside them | 6.8, 14.8 | 7.0, 14.8 |
| Wide and robbed, 2,400 databases, 8,000/s | 18.3, 57 | 18.4, 53 |
| 10,000/s | 81, 351 | 41, 95 |
| Interactive transactions, 600/s | 7.8, 44 | 8.0, 33 |
| 1,500/s | 16.8, 240 | 16.7, 152 |
| A robbed start from cold at 9,000/s: acknowledged a second, in 12 s | 8,678, 8,980, 8,631 | 8,782, 8,853, 8,754 |

The first two rows are of the design that lost, which does the same on a quiet node. In the wide run two of the generator's CPUs were robbed too, by mistake.
Nodes of two CPUs or more have several workers, and only the log's change reaches them. They were not timed.

**At the limit** a line that stands is refused, so it must not take all of the waiting. Three whole cores were offered 26,000 writes/s and 30 pages, for 25 s of each variant in turns of 2.

| | Acknowledged a second | p50, p90 | A page's p50 |
|---|---|---|---|
| Before | 25,409 | 39, 130 | 269 |
| **SQL for a quarter of the wait, up to 6 ms** | 25,952 | 38, 82 | 241 |
| For an eighth, up to 3 | 25,320 | 40, 110 | 233 |
| A quarter, without overtime or waiting for bursts | 25,674 | 46, 117 | 361 |

## What stands in the way

The bar is a p99 under 60 ms. Where the nodes have a tenth of their CPU to spare it is met: run A had 21 to 25 ms, and 42 to 47 in the median second. **Where they are full it is missed**, at about 70.

- **A commit takes 11 to 14 ms at any pace,** since it needs three robbed CPUs twice each, and waits for the slowest.
- **Over half of a slow write is the wait for a turn.** A lump of 100 ms is worked off only by gathering, and a collection is such a lump, once in 70 s at each node. Its garbage is 6 MB a second, and no line makes a sixth of it.
- **Rounds are cheap already.** Between 620 and 290 a second, a write's CPU fell from 193 to 183 µs. Of 228 at full size, the turn has 80, the port 40, the engine 30, the links 25 and the files 24. Outside the turn and the kernel's sockets, we found no single cost above 3.
