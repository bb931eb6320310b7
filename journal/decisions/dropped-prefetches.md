# The processor drops prefetches

**Problem.** At saturation a write cost 123 µs over five nodes, against a limit of 50, and the aim was 0.8 of that.
[Earlier searches](../measurements/leaders-turn.md) had found again and again that a further prefetch only moved a wait.
[The count](../measurements/counting-a-write.md) showed no work that a design could remove in one piece, but one figure did not fit.
Copying a page that had been prefetched whole took 0.4 µs, and from the cache it takes under 0.1.

**The wrong guess** was that a prefetch is a promise. An EPYC of the fourth generation keeps about two dozen in flight, and drops what it has no room for.
A small C program asked for cold memory in huge pages, worked for a microsecond, and then read each line, one depending on the other. Times are in ns: to ask, and to read afterwards.

| Asked for | Prefetches into the first level | Into the second | Loads | Both: the second level, then loads |
|---|---|---|---|---|
| 8 lines | 179 + 44 | 181 + 553 | 380 + 44 | 385 + 44 |
| 28 lines | 272 + 185 | 190 + 1,132 | 473 + 87 | 481 + 87 |
| **A page** | 334 + **1,734** | 214 + 1,034 | 727 + 169 | 552 + 168 |
| 12 objects of 6 lines | 552 + 1,550 | 489 + 392 | 1,065 + 193 | 783 + 190 |

A page that was not asked for at all took 4,940 to read so. So about a third of a prefetched page never came, and SQLite's binary search,
its journal's checksum and our copy then waited for those lines.

**Design.** A page that SQLite borrows, or is likely to change, is read through with ordinary loads at its first use in a turn (`prefetch.Read`, `note_use` in `sqlite/lent.c`).
That replaces the prefetching of the next page, too. And the head's table remembers where each image was, so that a block's record and its image are asked for together.

Nothing that a call can see depends on any of it. The loads are of frames that SQLite is about to be given, under the head's lock or by the connection that has the loan.
The remembered address is only ever prefetched, so a stale one costs time and no more.

## Each change by itself

Three secure nodes in memory, 240 busy databases at a tenth of the size, 19,000/s, with rounds fixed at 4 ms and bursts at 30. All nodes [set all switches by the clock](../measurements/cost-of-a-write.md#measuring-a-microsecond-on-a-busy-machine),
every 200 ms for a minute. The run was audited, and the host took 0.7%. A write cost 127 µs. Figures are µs a write.

| Change | Where it acts | All of a call's work, ±0.7 | Idle time gained, ±0.8 | |
|---|---|---|---|---|
| **Cold pages are read through** | The turn: -3.4 ±0.4 | -3.3 | 2.9 | Kept |
| **A record and its image together** | Lending: -0.45 ±0.11 | -0.4 | -0.1 | Kept. Three runs of a prototype, two of them overloaded, had -0.25 to -0.5 there |
| **TLS is not asked for a request while the socket has no news** | TLS: -0.42 ±0.12 | -0.5 | 0.9 | Kept |
| **All routes share one copy of their leader's name** | Routing: -0.34 ±0.13 | -1.0 | 1.8 | Kept |
| A reply's call and route are prefetched | Routing: 0.0 | 0.0 | 0.2 | No |
| A follower does not prefetch the page that it checks next | Followers: +0.3 ±0.2 | | -1.4 | No |
| A follower streams in each cold page that it will patch | Followers: +0.7 ±0.2 | | -0.6 | No |
| Inner pages of indexes are read through too | The turn: +0.3 ±0.4 | +0.8 | -1.6 | No |

A second run had 12,000/s, with rounds of 3 ms and bursts of 15, where a write cost 164 µs and the host took 0.4%. The four that were kept gave -3.9 ±0.4, -0.42 ±0.14, -0.33 ±0.13 and -0.51 ±0.19
where they act. In all they gave -4.6, -0.4, 0.0 and -1.0, each ±0.7. The last three are too small to show in a whole write by themselves. No run was at full size.

These failed in other runs of the same kind.

| Tried | Outcome |
|---|---|
| All prefetches go to the second level | **3.0 ±0.6 more**, although the turn by itself, in `database`'s benchmark, took 1 to 4 less. That benchmark has Go's heap in small pages, and we emptied the caches between its rounds. It misleads about hints |
| Each span is prefetched twice; or into both levels | -0.4 ±0.7; +0.8 ±0.6 |
| The next page is prefetched as before, beside the loads | +1.4 ±0.7 |
| A page is streamed into the second level just before its loads | +0.3 ±0.7 |
| Statements, or the port's connections, are prefetched twice; bodies are read through one call ahead | 0.0 to +0.3, ±0.7 |
| Pools of calls, jobs and buffers prefetch the next that they will give out | The wait moved into the prefetch: +0.2 ±0.7 |
| Replies go to the port's list, without a touch of their connection | Routing -0.8 ±0.1, but -0.2 ±0.7 in all |
| The engine's plans are fetched twice; or four values at a time, and not eight | +0.3 ±0.6; +0.6 ±0.6 |
| A statement is prefetched again at its first use in a turn | -0.5 ±0.6 |
| A slot's notes are prefetched with its page | +0.7 ±0.6 |
| The port does not prefetch TLS's buffer | -0.65 in the port, and +0.7 in the kernel |
| A flat table of verified tokens | -0.35 ±0.06 in verifying, and nothing in all |

**Not known:** what the loads do on other processors. We had only this one. On a Xeon, a cold page took 0.55 µs however it was asked for, and prefetching the changed pages gained 1% at most.
