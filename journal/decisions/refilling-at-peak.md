# Refilling a node at month end, and how long a node is spared

**The problem.** On five rented machines a node that returned empty was refilled at 33 MiB/s, and 54,000 writes were refused at its suppliers. A penalty for refusing
outlasted its cause by ten minutes, and pushed another node to half as much again as the mean.

**How it was looked at.** A throwaway build logged each piece of a recovery, each node's load, penalty and CPU, and its disk's pace, beside `perf`. Five secure reference nodes at 15,000 writes/s,
each beside a process that takes a quarter of its CPU in bursts of up to 8 ms. *Small* runs had a quarter of the size and 2,600 MiB, on a crowded machine, and were ended before their audits. **Each figure is one sample.**

## The suppliers kept their own reads waiting

Supplying 10 MiB/s took a node 2% of its CPU. Yet 20 of the receiver's 24 slots were waiting for a piece, each for 60 to 400 ms, and the receiver had half of its time free.
A supplier's reads counted as its own work on files. So they had what checkpoints and standbys left of 12% of the CPU, a millisecond at a time, and stood in the line for the disk's two places, with a rest after each.
A first backup stands in the same line. The receiver paces its pulls by the supplier's CPU anyway, so that was a second brake.

Those reads now have two places of their own, and wait only for the disk's allowance (`budget.Supply`).

| Small | A piece took, ms | MiB/s while large files came | Over all | Level after, s | Refused |
|---|---|---|---|---|---|
| Before | 60 to 400 | 19 to 45 | 26 | 71 | 0 |
| With places of their own | 21 to 57 | 33 to 64 | 34 | 41 | 0 |
| And with half a share of the calls | 26 to 79 | 55 to 63, and 29 to 43 once it led | 33 | 46 | 384 |

At this size a quarter of the time goes to the last 1,700 small files, which cost the disk 17 operations each. The third row showed two mistakes, both mended since.
The node was also given 1,100 quiet leaders, which relieve nobody and cost each supplier 280 hand-overs. And once it led, it had no CPU to spare, so it pulled at the least pace, 32 MiB/s. That was set for entries.
A file's byte now counts for 0.4 of an entry's, as [it once did](returning-under-load.md). The refusals fell in one supplier's collection of 0.8 s.

## One rule for sparing a node

**This rule lost.** It was built in 4438a9c6, and removed in dfe535af. On five rented machines with full cores, builds with it [handed over more leaders and refused more writes](../measurements/five-machines-of-0.3.md#the-builds-side-by-side).
We take it that a node got its calls back within 15 s, refused again, and that each move cost a cold leader on a full core. So a penalty again fades in ten minutes, and a node that is being refilled gets its whole share. The figures under "With all of it" had the rule.

A node counts its calls for more **for as long as it is worse off than its mates**. What it is spared, they must do.

| It | Its calls count |
|---|---|
| Refuses some, and a mate does not | 7% more each second, as before |
| Has less CPU to spare than every mate, or a saturated disk | As they did: the penalty fades in ten minutes |
| Is being refilled | Twice, and no longer than that lasts |
| None of these | The penalty fades in 15 s |

A node that is short of CPU now hands calls to one that is being refilled. Before, it had to refuse some first, and then gave it a whole share.

| Option | Why not |
|---|---|
| Let every penalty fade within a minute | A machine that really is slower would get its calls back, and refuse, once a minute |
| Keep it while no mate has 3 points more CPU in use | Tried. Full nodes all read 95 to 100%, so all kept theirs. After four pauses in two minutes the penalties were 0.1 to 1.8, and the loads 2,500 to 5,000 |
| Level by spare CPU | Tried on the rented machines. A node spends what it is spared on shorter rounds, and looks as busy as before |
| No leaders until it is level | The four others then have a quarter more calls for minutes, and it was they who refused |
| Count it as refilling by the bytes that it lacks | The move of one large database would have its destination shed half of its calls |

## With all of it

| | MiB/s while large files came | Over all | Refused | Worst 10 s, ms |
|---|---|---|---|---|
| Small | 47 to 70 | 44 | 0 | 200 |
| Full size, audited, 0.7% stolen (cb8af137) | 22 to 71 | 42, and level after 149 s | 0 | 254 |

**The bar of 60 MiB/s is missed**, and full size has no run of the old build beside it. The receiver is now the limit. Up to 19 of its 24 slots were storing, and its disk's pace fell to 30%, after slices that took over 30 ms.
Whether those waited for the disk or for the CPU was not found out. With under 160 replicas left it gets a whole share of the calls, and the last 30 s went at 15 to 27 MiB/s, one piece at a time for each of a few files.
The shorter penalty was seen only in its test, and in one overloaded run, where a node's fell from 1.2 to 0.4 in 40 s.

A refill of 16,000 small databases beside their first backup ran once with each build, on three nodes at 3,000 writes/s. Both runs were cut off before they were level, so they show no gain. Neither had the postings of 3 to 11 s that a tester saw with 24,000.
The p99 of 5 s was up to 297 ms before, and up to 918 after, with tracing. That run was twice as slow before its fault too.
