# One package decides what is refused

**Decision.** Package `overload` has two pure functions, each tested by table. `Admit` says whether a leader takes a call, from the CPU, the disk's reads and the bodies in memory.
`Ration` gives the share of writes, the room for large ones and the patience of checkpoints, from the log, the disk's forecast, the memory for deltas and the peers. Everything else measures, or doles a share out.

The aim was one function. But the first needs the scheduler's lock for each call, and the second runs once a round in the engine, which the simulator runs without a scheduler. They share no input, so one function would have been called twice, half empty.

## The seven throttles

| Was | Now |
|---|---|
| `database/admission.go`, `scheduler/overload.go`, `scheduler/diskwait.go` | `Admit`. `scheduler/signs.go` tells a shortage from a burst |
| The marks in `wal/budget.go`, `cycle/memory.go`, `cycle/cycle.go` and `load/saturation.go` | `Ration`, with the same rules |
| `load/throttle.go` | Stays. It deals the share out among databases, and decides nothing |
| `route/crowding.go` | Stays. It repeats a leader's verdict at the node that has the client, and [alternating runs defend it](overload.md#refusing-at-the-entry-node) |
| `database/bulk.go` | Stays, unmeasured. It charges a write once its size is known, which is after any admission |

That is about as much code as before. Reports and large bodies needed more, since both must be refused [before](../bugs/burst-of-reports-never-clears.md) [they cost](../bugs/burst-of-uploads-stops-every-database.md) what no queue shows.

## What changed in the rules

- **A start was waited out for 2.8 s, but refused after 1 s by another rule.** Now a wave of new leaderships gives the node 150 ms for each, up to 10 s. Meanwhile nothing is refused for the CPU, and a line may be 5 s long.
  So a true overload that meets a cold node is queued for up to 10 s.
- **Each refusal renewed a shortage of disk for 30 s.** Some database is always cold, so it could outlast the slow disk for good. Now it lasts while one call in 32 is refused, and 3 s beyond. A relapse within 30 s gets 1 s of grace, and not 6.
  That follows from the code. With `slow-disks/40s` on three nodes of 1 GiB at 7,000/s, both builds refused 116,000 calls, 99% of them within 10 ms, and held p99 from 1 s after the recovery. The ten minutes at full size were not repeated.

At 22,000 batches a second a write cost 132 µs before and 131 after. Interactive transactions cost 1,653 and 1,685 µs before, and 1,658 and 1,577 after.

## What did not help small calls

Three secure nodes in memory held about 31,000 batches a second. The host stole under 3%. These are single runs, and the machine's speed drifts by a fifth.

| Thousands acknowledged a second | At 33,000 offered | At 66,000 |
|---|---|---|
| A shortage of CPU ends with the first prompt turn, as it does | 32.1 | 23.4 |
| It lasts while one call in 32 is refused, like the disk's | 28.7 | **11** |

That was the wrong guess: a short queue makes turns small, and frees the clients' connections for more refusals. So the other way was tried too.

| Of 31,000 | `overload` | `stampede` |
|---|---|---|
| As it is | 86% | 84% |
| Beyond 2,000 refusals a second, a queue of 1 s | 89% | 71% |
| A queue of 200 ms for all but a database that floods, and twice the calls when swamped | 104% | 93% |

In ten more runs, at a steady 42,000 to 90,000 offered, the three did not differ beyond the noise: 25,700 to 33,600, 24,600 to 32,300 and 28,300 to 30,900. So none was kept.

The queue of 200 ms then ran against the rule as it is, in the order A, B, B, A. A process took a quarter of each node's CPU in bursts of up to 8 ms, and the nodes held about 18,000 a second.

| | As it is | 200 ms |
|---|---|---|
| `overload`, at 27,000: acknowledged, of 18,000 | 105%, 112% | 117%, 97% |
| p99 of its refusals, ms | 94, 137 | 116, 250 |
| Refused in 7 s at 19,000, just beyond what holds | 435, 625 | 336, 342 |
| `flood`: the others' p99, ms | 225, 165 | 119, 147 |

It served no more, and once refused too late, so it stays out. But the others' p99 in a flood misses 150 ms without it, and was better with it both times. That is worth more runs.

**At full speed the benchmark's refusals miss 150 ms:** their p99 is 1.1 s with every rule. Nearly all of that is a wait in the generator, whose connections are all taken. For it to have none, the node must answer everything that is offered.
[A refusal costs](overload.md#what-a-refusal-costs) 25 µs or more, and a write 90. With 80% of the highest rate served, that leaves time to refuse 70% of it, so 1.5 times is the most that can meet both bars, and only if no refusal is forwarded.
Beyond that the client must hold calls back, as [ours do](retry-budget.md).
