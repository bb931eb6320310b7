# The faults that were still missed

**Method.** Secure reference nodes on eight CPUs of a machine whose others were full, so the generator and the modelled disks shared three or four. Unless a row says otherwise: five nodes of 2,400 MiB, 1,000 databases, busy ones of full size,
and 15,000 writes/s. Month end has 400 busy ones, so **these have 0.5 to 0.7 of its data.** The builds also wrote a trace, and waited 3 s after a fault in place of 12. **Each figure is one sample**, and every run passed its audit.

Times are in ms, and "worst" is p99 of the worst 10 s.

| Fault | Commit; busy databases | Measured | Bar |
|---|---|---|---|
| [Killed 34 s into the load](../plots/faults-again/early-kill.svg) | cbf9e33c; 240 | Writes after 174; worst 53 | Met |
| [Killed 12 s after another's return](../plots/faults-again/second-kill.svg) | cbf9e33c; 240 | 307; worst 87. [It was](../plots/faults-again/second-kill-before.svg) 748 and 416 | 300: **missed** |
| [Paused](../plots/faults-again/pause.svg) | dde3e70a; 280 | 485; worst 89 | Met |
| [Killed at 25,000/s](../plots/faults-again/kill-at-25000.svg) | cbf9e33c; 240 | 196, and every second holds from 1 s on until the restart. Worst 184, at the restart | **Missed** |
| [Two of five down](../plots/faults-again/kill-two.svg) for 20 s | 89b6107a; 200 | All reads with a majority in time; refusals take 24 | Met |
| [Power loss of all](../plots/faults-again/power-all.svg) | 89b6107a; 200 | A write after 4,273, and all by 12,100; worst 119 from 15 s on | Met |
| Back empty; four nodes, 11,000/s | 0bc87d43 and early heirs; 280 | 59 MiB/s over 4,506 MiB; worst 106 | 60: **missed** |
| [Back empty](../plots/faults-again/wipe.svg) | 03bd23d0; 240 | 52 MiB/s over 3,191 MiB; worst 131 from the restart on. Its kill took 301, with a worst of 181 | **Missed** |
| Back after 90 s, by entries; four nodes, 14,000/s | 376092cb; 200 | Level after 19 s; 36 MiB/s over 684 MiB; worst 120 | 60: **missed** |
| [Back after 90 s, by pages](../plots/faults-again/away-90-s.svg), since a log of 832 MiB had turned over | 03bd23d0; 240 | Level after 30 s; 39 MiB/s over 1,150 MiB; **3,369 writes refused**. Its kill, 20 s into the load, took 278 | **Missed** |
| [Killed in the wide shape](../plots/faults-again/wide-kill.svg), at a quarter of the size | e17e6b5d; 6,000 | 1,966; worst 553 from 2 s on | **Missed** |

The first two rows have [a page of their own](../decisions/early-heirs.md). Nothing was changed for the refusals: the slow ones are those of the first 200 ms, which are over 1% only of a short fault.
The power loss gained up to 0.9 s from the benchmark, which now unmounts the disks before the boot. Of the 4.3 s, 3.2 were the file systems' recovery and the start of the processes. In the wide shape every database had written only after 23 s.

## Full cores

[Slow rented machines](rented-machines-again.md) were imitated by a rate that fills the survivors' cores, a kill for 15 s, and a program that takes a third of the returned node's core.

| | 89b6107a: five nodes, 31,000/s | [376092cb](../plots/faults-again/full-cores.svg): four, 23,500/s |
|---|---|---|
| Writes again, ms | 357 | 627 |
| After the restart: level; replayed; leaders even, s | 15; 31; 55 | 11; 12; 32 |
| Most that a survivor had pending, MiB | 591 | About 200 |
| Calls refused or dropped | 67,311 | 9,663 |

A survivor has the same rate in both, but in the first the generator was short of CPU too, so the last row says little. No firm waited for seconds in either.
A third of the second run's refusals came at its end: the node with two thirds of a core had accepted a full share of the leaders, in the lulls of its CPU. That is not mended.

**An overloaded leader seals dozens of postings together, and a delta of over 64 pages counted 4 KiB for each.** So pending memory seemed to grow by 100 MiB in two seconds. Checkpoints then went flat out on cores that were full, and the
returned node stopped its replay for them. That weight now begins at 2 MiB (ce95cf5c). Before it, the node also checkpointed during its replay once its log was tight: each file was written whole for a few entries, and the replay had not ended after 25 s (4a09333b).

## A return in the wide shape

| What the trace showed | Change | Afterwards |
|---|---|---|
| Each survivor probed 900 followers at once, and its CPU was full for 1.3 s | They take turns, one in 5 ms (`rejoin.go`) | The survivors stayed at 70 to 90% |
| Groups that lacked under 4 KiB were read one by one, at 256 KiB an entry. A hundred such reads queued for 4 s, checkpoints starved, and 1,312 writes were refused 8 s later | Sixteen of them share a window | The queue is gone; none was refused, but that run's log was twice as large |
| The node said that it was ready while its CPU was full | It waits until that has had time to spare (`load/debut.go`) | No gain is shown: with the first change its CPU no longer fills, and it was ready after 1.0 s |

Level after 7.9 s, against 10.9, and leaders even after 28 s, against 42. **The worst 10 s did not improve:** 545 ms against 532, on a machine that was a twentieth slower.

## What stands in the way

- **The wide shape's takeover is 0.7 s of CPU on nodes that have a tenth to spare.** Each of 300 databases costs about 2.3 ms: the election, SQLite's schema and statements, and twenty pages with their replay. Half of them write too seldom to have a standby.
  All calls are late for 1.8 to 3.5 s meanwhile. Only an heir that keeps an open connection, or schemas that are parsed once for all, would halve that.
- **A restarted node has no connections.** At 25,000/s it needs 250 to 700, and the generator made about 800 a second, so 2,700 calls were slow where ten seconds allow 2,500. The node's CPU was at 56%.
- **Entries that are pulled cross the disk twice,** into the log and out again for the replay, which is behind from the start. So they come at 50 MiB/s at best, and the first 3 s are left to clients. That is still quicker than pages up to about two minutes.
- **An empty node** got 67 to 96 MiB/s for the middle half of its minute. Before that it waits 3 s and copies small files at 40, and the last 12 s go at 32 and less, with few files left.
- **A repair by pages** goes at 27 to 67 MiB/s. The receiver's disk and CPU are half idle. Three of the four suppliers had several slices waiting for their disk's budget at any time, which they share with checkpoints.
  No earlier build was run at these sizes, so **[the new pace](../decisions/spare-pace.md) has shown no gain on reference nodes.**
- **One firm was refused for 10.0 s,** from 3 s after that node's return. That is `transferWait`, so we take it for a leader that held its writes for a follower which it thought outrun (`Sender.judge`). The log turned over just as the node began to pull it,
  and the repair then had to wait for a slot. It was not traced, nor mended. A follower that has never been sent its file should probably not be waited for.
- **The README's waits for a slow learner and a full follower** are untouched. The first needs a choice between two promises, and the second reads that are confirmed outside Raft.
