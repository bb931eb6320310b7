# What bounds interactive transactions

An ORM's posting is eight calls. Each is forwarded, and each [waits for a majority](../bugs/administrator-reads-a-deleted-database.md). Five one-CPU nodes hold 4,500 a second, and **7,500 is missed**.
All runs are in memory, with 400 databases at a tenth of the size, 4 to 6 s a rate, on a machine that others kept busy.

## The cause is twofold

**CPU.** At 7,500/s there are 667 µs for a transaction, and near 6,000/s it took 760: the sockets' system calls 223, Raft and the engine 140, SQLite 105, `database` and the binding 80, pages 45.
The same statements cost SQLite 21 µs in a batch. Here each runs alone, in a round of a few calls, with cold code and data.

**The lock.** The busiest firm gets one transaction in 127, and holds its lock through seven trips to the client, seven confirmations and the commit before its own. Longer rounds would save CPU,
and lengthen each of those 28 hops. So at 6,000/s the busy firms' queues grew while the nodes were 15% idle.

## Options

| Option | Outcome |
|---|---|
| Confirm only a transaction's first statement | It once held 7,000/s, and lets a revoked token read at a deposed leader |
| Take the lock at the first statement | `BEGIN IMMEDIATE` would no longer keep others out |
| Confirm all of a node's groups by one counter of terms | Saves a fifth of the CPU, by a way around Raft. Not built |
| Run a read beside a transaction without a snapshot | Those took about 20 µs a transaction. Not built |
| **Answer a `BEGIN` at once if the leader was confirmed while it waited for the lock** | Chosen. It shows nothing of the database, so it need not wait for the last commit |

With that, p99 at 4,500/s was 60 and 77 ms against 82, and at 6,000/s 1,638 and 178 against 2,163.

## At dde3e70a

Five secure nodes in memory, 400 databases at a twentieth of the size, 6 s a rate, on eight quiet CPUs of a Xeon. One run each, all audited.

| p99, ms | 8c37632c | dde3e70a |
|---|---|---|
| 4,000 transactions/s | 72 | 43 |
| 5,000 | 105 | 100 |
| 6,000 | 1,786, with 5,612 acknowledged | 157 |
| 70,000 reads/s, and µs for one | 188; 61 | 113; 59 |
| Reads acknowledged of 90,000/s | 77,381 | 77,590 |

In a second pair, on a noisier machine, neither 8c37632c nor 2813f850 held any rate. From 4,500 to 6,000/s in steps of 500, their p99 was 541, 680, 823 and 1,262 ms against 299, 197, 151 and 332. The most that they acknowledged was 6,165 and 5,865 a second.
A second run of 2813f850 had 498, 112, 99 and 762 ms, and 6,489 a second.

**So the rate that holds is at most about 1.15 times the release's, a transaction takes as much CPU, and the aim of 1.4 is missed.** Reads are level.

At 5,000/s a transaction took 950 µs: links 250, the turn 180 beside SQLite's 90, the engine 160, and clients' sockets, TLS and HTTP 160. Links are dear because rounds are a quarter of a millisecond apart,
and longer ones would lengthen the busiest firm's lock. Only fewer hops would help both. A follower that forwards a call could vouch for its term, but a read also waits for the leader's keepers, who would have to vouch too.

**An ORM's posting on one database.** `BenchmarkDrivers` with `-link 500us`, eight writers of GORM's posting, three runs each on quiet CPUs, in postings a second:
ours 67, 67, 68; the stock driver at the leader 58, 59, 60; and at a follower 39, 40, 40. At any of three nodes that computes to 45, where an earlier experiment had 43. **Ours is 1.5 times that**, and 1.14 times the stock driver's at the leader.

## How long an urgent round waits

One cluster ran each share of the pace in turn, three times for 6 s, and passed its audit.

| ms | A quarter | An eighth, as before | **A fortieth** |
|---|---|---|---|
| 5,000 transactions/s: p50 | 49, 50, 38 | 20, 36, 34 | 15, 22, 23 |
| p99 | 954, 512, 365 | 92, 285, 264 | 65, 161, 132 |
| 25,000 batches/s beside one database's transactions: their p99 | | 83, 70, 60 | 79, 54, 55 |

So the lock bounds the rate before the CPU does, and short rounds cost the batches nothing that shows. None held 6,500/s.
That one database served only about 30 transactions a second with either share, and they queued for 1.3 to 2.5 s.

## Beside a rush of batches

Each hop waited for up to 2 ms of some node's turns, during which that reads no socket. The same method, with 20 transactions/s in one database beside 25,000 batches/s:

| A round begins turns for | 2 ms | 0.5 ms | **0.2 ms** |
|---|---|---|---|
| The transactions' p50, ms | 1,597, 860, 1,098 | 74, 233, 237 | 59, 67, 103 |
| The batches' p99 | 96, 53, 57 | 64, 72, 107 | 70, 75, 54 |

So a node that has lately seen a step of a transaction takes 0.2 ms, unless its turns are running late. With that rule the transactions' p50 was 218 and 64 ms, and 182 beside 32,000 batches/s.
