# A node's return: catching up in one pass, and taking leaders back

**Problem.** After 30 s away at month end, a node copied six times what it had missed and led nothing for 48 s. An empty one was filled at about 45 MiB/s, and once had 6,925 calls refused
when it was handed its leaders. A kill within 30 s of a return cost up to 25,000 slow calls.

**Method.** `bench month-end --reference --secure --scale 0.25 --databases 3000 --disk-size 7GiB --memory 2400MiB` at 15,000 writes/s, on eight CPUs of a crowded machine, with each node's figures traced once a second.
The log that a node misses is the same as at full size; the files are a quarter. Each row is one audited run, with the rows above it, and its fault came within a minute of the load's start. Other changes landed between
the rows and made a write cheaper, so latencies cannot be compared. The first row of the first table had 2,000 databases and 2 GiB.

## Entries

A group's entries lie all over the log. Each group pulled alone, so its leader read the whole stretch for each, and beyond what the page cache could keep it sent pages instead.

| Option | |
|---|---|
| The returning node sends one list, and the supplier streams | A new message and flow control of its own, and the old way stays for older builds. Not built |
| The supplier parks pulls, and guesses by timers when all have come back | A prototype: level after 18 s at half size. It needs three timers |
| **The receiver pulls in volleys, and the supplier answers every pull of a volley from one window** | No new message, and one timer, for a pull that is lost. A pull beyond the window gets an empty piece |

Two kinds of group stay out of the window. One that lacks a few entries, as after an election, would drag it back to the start. One that fills a piece within it would hold the others to its pace.

| `--phases away` | Level after, s | Copied, of what it missed | Leaders even after, s |
|---|---|---|---|
| Before | 25.8 | 264% | 41.6 |
| Volleys and windows | 21.2 | 129% | 36.7 |
| A volley's pace does not fall with the supplier's CPU | 11.9 | 112% | 26.5 |
| The same, later, on a calmer machine; worst 10 s 103 ms | 8.2 | 100% | 26.5 |

**The limit** is about 5 s: each supplier reads 200 MiB of log, in 2 s at its disk's budget, while the receiver replays 400 of its own and writes 200. Of the 8 s, the first 3 are given to the clients' handshakes, and the pass takes 4 to 5.

The pace was meant to fall for a supplier above 82% of its CPU. But nodes spend spare CPU on latency, so under load they are always above that.

On five rented machines whose survivors had no idle CPU, the pass went at only 5 MiB/s in all and took 63 s. A window then waited for a gap between rounds at each 256 KiB, which is probably why. It now takes 1 MiB a turn. That was not measured there again.

## Pages

Beyond 768 MiB of log, about two minutes, the pages that differ are sent. That threshold is reckoned, not measured: the entries are by then half as many bytes as the pages, and are written twice.
A busy file is repaired from its last checkpoint, since its own entries change the same pages as those that it has missed. A quiet one replays first, as before: its own log may have a large write that need not be sent.

With `--phases away-long/105s` and disks of 5 GiB, whose log had turned over, the node was level after 20.7 s and had replayed nothing. It copied 698 MiB, nothing was refused, and the worst 10 s were 126 ms.
There is no run of the earlier build beside it; a prototype had halved the time at half size. **That is 34 MiB/s, against a bar of 60:** 50 to 55 once under way, and 22 of the 24 slots were then waiting for a supplier.
A supplier reads the pages that it lacks in memory one miss at a time, each in a turn of its own. Asking its disk for all of a pull's ranges at once is the next thing to try.

## An empty node

| `--phases wipe` | MiB/s | Level after, s | What was in the way |
|---|---|---|---|
| With the pass, but otherwise as before | 30 | 56.5 | One supplier led most large files, and sent three at a time: the last 18 s went at 13 MiB/s |
| Slots are not counted by peer, and a returned node gets databases of every size | 44 | 32.7 | Small files: 33 MiB/s while they came, and 95 afterwards |
| A copy's two files are written before either is synced | 37, 33 | 42.6, 45.2 | No gain. Probably the log, which by then synced whenever the budget allowed, and was charged twice what it cost |
| The log's free syncs are not charged | 49 | 27.5 | The budget's 2,600 operations a second were all spent, at about 17 for a small file |
| Syncs that share a commit of the file system's journal are charged once | 59 | 22.9 | The budget's 110 MiB/s, and 3.5 s of waiting at the start |

Nothing was refused in any of them, and the last four held p99 throughout. At full size the wait counts for less and the large files for more, which would give about 75 MiB/s.

## Handing leaders back

| Option | |
|---|---|
| Spread the hand-overs over 12 s, as before | Too slow for a warm node, and too fast for an empty one |
| A flag in every frame while the node's calls wait for the disk | A prototype. It brakes only after calls have been slow |
| **The leader invites, and the successor accepts** | The file is warmed before any call depends on it. It needs cluster version 4 |

The successor accepts a peer's whole load in no less than 5 s, a cold file at a third of that pace, and nothing while it is short of CPU or has a backlog on a disk that has been behind. So no busy leader moves while every node is overloaded: none did in 20 s at 39,000 writes/s.
After a refill the load is now back within 5 s, with no second above 150 ms. At first the balancer went on planning while invitations were open, and in the wide shape a node got 2,147 leaders in place of 1,200. It now waits for them, and in one run at a quarter of the size the node ended with 1,180.

**A kill soon after a return** had two causes that we can name, though we did not trace the old runs. The first node was not level for 48 s, so a second fault left three databases in ten without a majority. And it was then given only the
busiest databases: 30 in place of 80, which are also the largest. With `--phases second-kill/15s`, a kill 24 s after a return had a worst 10 s of 180 ms, in a run whose steady p99 was 130, and nothing was refused.

## What stands in the way

**A node that has just started has no connections, and no routes.** In its first half second calls wait 100 to 200 ms for a handshake, and take 80 more. That is the only spike of a rolling restart, and ten seconds allow 1,500 slow calls.
The first 256 handshakes are now [not paced](connection-storms.md), since the node had kept a fifth of its CPU idle meanwhile.

| `--phases rolling`, one run each, twenty minutes of other changes apart | Slow calls at each restart | Worst 10 s |
|---|---|---|
| Paced | 215; 2,058; 1,780; 896; 1,953 | 217 ms |
| The first 256 not | 478; 1,568; 517; 517; 1,331 | 136 ms |

Nothing was refused in either. The margin is thin. Part of the wait is the generator's, which had three CPUs and made one handshake at a time. The 80 ms are probably lookups in the directory:
a node could fetch the routes of its busy replicas before it says that it is ready. That was not built.

**In the wide shape a return misses by far.** With 3,600 files to replay the node made 11 rounds in its first second, and its CPU was full for 10 s, while it said that it was ready and took a fifth of the calls.
In one run of `kill/8s`, 342 calls were refused and 1,618 found no connection. The leaders were even after 40 s, with single seconds of 200 to 350 ms on the way. It should probably not be ready until it has the CPU to forward.

**A node that is stopping waits** some 10 s for the one before it to replay its log and warm its files, so a rolling restart of five takes 80 s.

## Details that the manual leaves out

These hold for 0.2.0.

### Where progress can stall

- If a database is written faster than a new replica can be copied, some writes get `NOT_APPLIED`, large ones first, until that has caught up. A copy starts again if the leader changes, or is out of reach for 10 s.
  A replica that already votes and cannot keep up only stays behind, and costs no writes. Status names either.
