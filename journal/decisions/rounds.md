# Rounds that follow the spare CPU

Rounds are immediate until 74% of the CPU is in use, and grow to 4 ms at 92%. Calls coalesce [only later](bursts.md).
The log keeps to 350 syncs a second by itself. A transaction waits for a majority twice, and its calls ask for urgent rounds.
A node with several CPUs runs turns beside the rounds. [The single loop](polled-loop.md) came later, and [the cap and the curve](quiet-nodes.md) have since changed.

All runs here are small: 600 databases at a tenth of the size, in memory, 3 to 8 s a rate, on a machine that others kept busy.
The same build's CPU per write varied by a fifth within minutes. None ran on a disk with latency. Only the last table's runs
were audited, where it says so. "Before" is `f167726`.

## The problem

At 1,000 writes/s the median was 21 ms with the CPU four fifths idle. Rounds were 5 ms apart as soon as 16 groups wrote,
and a call waits for one five times: to be forwarded, for SQL, at the follower, for its sync to be noticed, and for the answer.
The client port's loop rested 1 ms between turns, which the timer slack made up to 3. Those 5 ms were also all that bounded the syncs.

## The pace

Fixed paces, one run each, with the syncs bounded as below unless it says otherwise:

| Least time between rounds | p50 at 1,000/s, ms | At 5,000/s | At 15,000/s | p99 there |
|---|---|---|---|---|
| None, and no bound on syncs | 1.2 | 1.0 | | |
| None | 2.4 | 3.0 | 12.2 | 45 |
| 0.5 ms | 3.4 | 4.0 | 10.4 | 40 |
| 1 ms | 4.8 | 5.4 | 8.4 | 29 |
| 2 ms | | | 10.5 | 19 |
| 4 ms | | | 17.9 | 29 |

So no wait is best while there is CPU, and worst when there is not. A wait of half a millisecond saved no CPU at 5,000/s:
the timer's waking costs what it saves. We therefore pace late and steeply. The wait is a function of the smoothed use of the CPU,
with no integral term, so it cannot wind up. Curves, at 10,000/s with 50 pages of ten reads a second, two runs each:

| Pace from, to | The port's rest, in rounds | Postings' p50, ms | Pages' p50 |
|---|---|---|---|
| 50%, 88% | 1/2 | 6.0, 5.6 | 44, 37 |
| 60%, 90% | 1/2 | 5.6, 4.8 | 41, 30 |
| 70%, 92% | 1/2 | 4.7, 4.1 | 32, 23 |
| 70%, 92% | None | 4.0, 2.7 | 22, 6 |

At 42,000/s, with no rest one run of two was refused, and with a quarter of a round none of two. That is weak, but the quarter cost
nothing at 15,000/s (p50 5.1 against 5.5), so it stays.

The runtime's timers cannot keep such waits: they round up to a millisecond, and then comes the [slack](timer-slack.md). A timerfd has none.
It is set only when a round is wanted too early, so a node with CPU to spare seldom touches it.

**The price is CPU that was idle.** At 15,000/s a write costs about 250 µs against 150, and a node is four fifths busy.
The work in the background is told what the longest rounds would use (`Pace.Needed`), or it would take a node at 80% for one that is short.

**A wrong guess.** When a descending search failed at rates that a rising one had held, we blamed the half second that the pace takes to
follow a step in the load, and had one saturated window set it at once. With steps from nothing to 40,000/s, p99 was 85, 125 and 108 ms with that, and 86,
86 and 82 without; at 15,000/s it was 38 and 32, against 19 and 25. It was taken out again. After three seconds at 80,000/s the next two
seconds at 36,000/s held, too. Why that search failed is not known: see the last table.

## The log's syncs

A batch is a write and a sync, and a cloud's default volume does 3,000 operations a second, most of which the files need. Batches are
1/350 s apart on average, and allowance for 64 is kept, so that a write after a pause does not wait. This costs 1.2 ms of the median at 1,000/s
and 2 ms at 5,000/s, where the log would otherwise make some 3,000 syncs a second.

We did not scale the bound by how quick the syncs are. A volume that is capped but adds no latency looks like a fast one until it stalls.

## Transactions

A transaction holds its database's write lock through seven round trips to its client, so that time bounds the database's rate. Each of
them also waited for a majority. But nobody else changes the head meanwhile, so after the first statement there is nothing new to confirm.
[guarantees.md](../../docs/reference/guarantees.md#3-reads-are-linearizable) has the promise. We confirm the first statement and not the `BEGIN`, so that a
transaction sees all that was acknowledged before it first looked, as a deferred one does in SQLite. The price: a `BEGIN` at a deposed leader
is no longer sent on to the new one, and the transaction is lost at its next call. This was
[taken back later](../bugs/administrator-reads-a-deleted-database.md), and the figures below are from before that.

A call with a baton asks for an urgent round, which waits an eighth of the pace. With the whole load as 5,000 transactions/s, p50 and p99 were 16 and 60 ms
with a quarter, 18 and 58 with an eighth, and 24 and 86 with a sixteenth. Then we saw that each `BEGIN` waited to coalesce with others
that it can never share a turn with. Without that, and with the connection keeping its pages between calls, p50 went from 22 ms to 10 and 7, and 7,000/s held (p99 35).
Before that change 8,000/s and 10,000/s missed, with p99 of seconds. They were not run again.

## Several CPUs

One worker ran all short SQL, and each round waited for it. Now two CPUs in three may run turns, and then rounds do not wait. The rounds' own
goroutine may be what is short, so its share of the time also sets the pace and the coalescing.

| Three nodes, one run each | Held | p50 at 48,000/s, ms |
|---|---|---|
| One CPU each | 36,000/s, at 96% of the CPU | |
| Two, one worker | 48,000/s; some refused at 56,000 and 64,000 | 31 |
| Two, two workers | 64,000/s, the most that was offered | 15 |

Four CPUs were measured on one node alone, for want of CPUs for more. Such a node replicates nothing, so its rounds have less to do than a cluster's.

## The single loop

One goroutine that reads the sockets, runs SQL and writes the frames would spare the switches between threads. We tried two stand-ins that
need no new design. The worker now has a thread of its own only while it has turns to run, so it is woken on the round's. That saved 10% of the CPU at 1,000/s
and nothing that we could see at 5,000 and 15,000, in one run each, and it stays. With one Go processor all those steps share a thread, as they would in one loop:

| Go processors | CPU at 1,000/s, µs a write | At 15,000/s | p50 there, ms | p50 at 50,000/s, where none held |
|---|---|---|---|---|
| One | 819, 795, 913 | 247, 255, 255 | 4.5, 4.9, 4.8 | 73, 32, 76 |
| Two | 956, 948, 975 | 237, 264, 250 | 3.6, 6.9, 4.4 | 42, 47, 47 |
| Three | 1,078, 895, 999 | 245, 267, 253 | 4.6, 7.1, 4.9 | 37, 36, 48 |

It saves an eighth of the CPU where the CPU is idle, and nothing elsewhere. That would not pay for an asynchronous log, a watchdog and a second mode for several
CPUs, so it was not built, nor tried on a slow disk or beside reports. At 5,000/s the profile has 13% in sending frames and 14% in the scheduler; SQL is less than either.

## In all

Each is `flotilla bench month-end --dir /dev/shm --memory 3GiB --serve-flags --log-limit=629145600 --scale 0.1 --databases 600 --warm-up 3s --duration 5s`
and the flags given. Where both builds ran, they alternated. The new one also has the new page store and the scheduler for long reads. Times are in ms.

| Flags | | Before | Now | Audited |
|---|---|---|---|---|
| `--rate 1000` | p50 | 21, 20, 21 | 2.4, 2.0, 2.3 | Yes |
| `--rate 15000` | p50 | 26, 25, 28 | 6.5, 3.4, 4.9 | Yes |
| | p99 | 46, 45, 57 | 28, 11, 14 | |
| `--shape pages`, beside 200/s | p50 | | 4.1, 4.0, 4.0 | Yes |
| Beside 10,000/s | p50 | | 8.8, 9.5, 8.5 | |
| `--shape one-interactive`, at 200/s | p99 | | 36, 28, 28 | Yes |
| `--shape interactive` | p99 | | 28, 24, 31 | Yes |
| `--shape zoned` | p99 | | 26, 29, 20 | Yes |
| `--shape cold --phases cold/8s`; none refused | p99 | | 77, 37, 57 | Yes |
| `--rate 40000,46000,52000,58000 --duration 3s` | Last that held | 58,000; 46,000 | 58,000; 58,000 | No |
| `--phases descend`, from 64,000/s | First that held | 46,000 | **None, down to 34,000** | No |
| One node, `--cpus-each 1` and `4`, descending | First that held | | 20,000 and 54,000 | No |
| `--shape reads --databases 6000 --scale 0.02`, at 90,000/s | p50 | 31 | 4.6 | No |
| `--databases 2000 --scale 0.02`, 10 s idle just after a load | CPU | 0.5% | 0.8% | No |

Both builds failed the reads at 120,000/s, when the generator was running late too. The highest rate of writes has not been shown to be higher than before: near it,
both do the same work, and the new one's CPU per write was between 2% lower and 9% higher. The descending search ends a rate after one bad second,
and offers the next at once; the new build's cost stayed at 160 to 220 µs a write through those seconds.

## Longer rounds as a last resort

Frames, switches of threads and the log's write cost much the same in any round, about 20 µs of a write at 30,000/s. Rounds of 8 ms cut the wide shape's CPU by a tenth against 4 ms.
But at 30,000/s they made the node refuse calls and sleep, since a round ran SQL for only 2 ms. So a round now runs SQL until its time is used, and grows from 4 to 7 ms between 92 and 97% of the CPU.

A prototype, with 4 ms of SQL in each round and the growth between 90 and 95%, ran beside the same build without it: half size, in memory, on a 32-core machine that three clusters shared, not audited.

| Acknowledged, thousands a second | Of 35,000 | Of 40,000 | Of 45,000 |
|---|---|---|---|
| Up to 4 ms | 32.1, 30.9, 32.9 | 33.5, 38.2, 32.8 | 34.0, 33.9, 30.0 |
| Up to 7 ms | 34.1, 34.5, 33.0 | 37.2, 38.7, 33.9 | 37.8, 39.0, 33.0 |

At a rate that holds anyway it only costs. These are phases of 4 s under one load of 32,000/s, at a tenth of the size:

| | p50, ms | p99 |
|---|---|---|
| As before | 30, 31, 31, 31 | 138, 95, 76, 119 |
| SQL until the round's time is used | 38, 33, 32, 35 | 109, 103, 82, 95 |
| And longer from 90% | 47, 37, 39, 36 | 147, 82, 90, 102 |
| From 85% | 47, 39, 51, 45 | 119, 115, 191, 97 |

So it begins later than either.

The timer that watches a round's turn wakes two threads every 4 ms. Every 16 ms saved only 0.5 µs a write at 30,000/s, so it stays as it was.
