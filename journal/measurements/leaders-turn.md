# The leader's turn

**Problem.** Near saturation at full size, the turn took 80 of a write's 157 µs at bbdd1d78: SQLite and our C 30, lending pages 12, sealing 11 and the rest 27.

## Method

`database` alone, with a host that drops the deltas: 80 of the benchmark's own files, 5 to 22 MB, its skew of firms and accounts, 3.5 calls a turn, half of them keyed, and 8 MB of other memory touched between rounds.
Its profile was like a node's, function by function. Builds ran **at the same time on one CPU** for 10 s, each counting its own processor time. Equal builds then agree to about 1%, while the machine's speed varied by half between runs.
So only ratios count. Each is from one such run unless two are given.

## In all

All changes below, as of de60b6de but without 94ef7cda, against bbdd1d78, in µs, on a crowded machine. **The turn takes a quarter less; the aim was two fifths.**

| | Before | After | Ratio |
|---|---|---|---|
| A posting, 3.5 calls a turn | 89.5 | 67.1 | 0.75 |
| 1.25 calls a turn | 97.7 | 76.4 | 0.78 |
| With a trigger, a foreign key and updates of two columns | 97.7 | 74.6 | 0.76 |
| An interactive transaction of eight calls | 230 | 216 | 0.94 |
| A point read | 13.4 | 13.4 | 1 |

With that trigger, deltas are 9% larger than before. Presumably its keys' results, which abbreviate badly, were copied from their neighbours on the page, and those are no longer searched.

**The floor.** Beside a run that took 54, stock SQLite alone took 19 for the same rows, with one copy of each page and a flat journal. Sealing, decoding and answering should need about 10 more. So we are at a little under twice the floor.

## Kept

| Change | Less |
|---|---|
| Sealing indexes only the words that a block has lost, and every other one; searches only kinds of page of which one has lost some; measures runs 16 bytes at a time; and compares with AVX-512. Deltas grow by 2.5% | 6.3%, 4.0% |
| Together: the guard's reading of a call is kept with its shape (3% of the profile); no map and no checks by cgo for callbacks and statements (2%); a table of hints for slots, and a shorter way through the allocator (3%); one lock for a commit's pages; less scanning of bodies and results (2%) | 14% |
| [A batch's writes as one series](../decisions/shared-transactions.md) | 5.4% |
| [One transaction for a turn's calls](../decisions/shared-transactions.md) | 7.5% |
| A lone write joins too | 12% of a keyed `INSERT`, three to a turn |
| Each block is hashed just before it is compared | 1.4% |
| A statement that the last turn did not use is prefetched when it is found | 5% of an interactive transaction |

## What did not help

| Tried | Outcome |
|---|---|
| Prefetching the next database's connection and pages, eight lines at a time from SQLite's callbacks | 3.5% more. In a loop by itself that hid a cold page's 0.5 µs entirely. Here the prefetches took as long as they had in one burst, presumably for the page tables |
| SQLite's lookaside; prefetching slots, or more of each inner page | Within 0.6% |
| Keeping one guess of pages for all calls of a transaction; no prefetching within one | 2 to 7% more |
| Huge pages for `malloc` | No change. Collapsing Go's heap or the code into them was refused by the kernel, so that is untested |
| SQLite without symbol interposition and shared caches | 3.2%, 2.7% and about 1% less. Not kept: only the Makefile can set those, so `go test` would test another build |
| SQLite with `-Os` | 8% more |
| SQLite with a profile | No change. Few functions were split, so the compiler may have matched only part of it |
| Go with a profile | 2.6% less, and nothing once the code had changed |

## What stands in the way

A profile of three reference nodes, with series and shared transactions, had these shares of the turn: SQLite and our C 40%, the executor, keys and answering 35%, sealing 14% and lending 11%. No function of Go's had over 5%.

- **Waiting for memory**, about a fifth: the random leaves and inner pages of two indexes, and each turn's connection. The leaves are known only as SQLite comes to them.
- **SQLite's own cold code.** Only its build can change that.
- **Databases of 224 MiB or more** neither borrow pages nor share a transaction, since their connection must be able to stage a write.

## A second search, from dde3e70a

**It found nothing large.** A plain posting's turn is within 2% of what it was, on either schema. What it gained is for our own clients, expiring keys and real networks.

The machine was a Xeon whose third cache answers in 140 ns. A cold page costs 0.55 µs there however it is asked for, and a posting changes about five.
"One CPU" is the method above, with 40 databases and three stretches a run. "Switched" changes the variant from round to round in one process.
"Clusters" are three of five secure nodes, in memory, at the same time on the same five CPUs, each at 7,500/s with a fixed pace. Equal builds differ by about 3% there.

| Change | Method | Outcome | |
|---|---|---|---|
| [Streams that stay open share a transaction](../decisions/shared-transactions.md) (7c5d7cf9) | One CPU, every posting keyed | 82.5, 81.3, 90.4 µs against 94.1, 90.5, 89.1 | Kept |
| [A filter of expired keys](../decisions/spent-keys.md#a-filter) (8038ac86) | One CPU, half of them keyed | 85.2, 83.8, 72.8 against 88.2, 91.2, 75.9 | Kept |
| [Templates for forwarded calls](../decisions/templates.md) (8f2d7975) | Clusters | 0.3 µs less on loopback, and 3 with packets of 1,500 bytes | Kept |
| A plain call's `job` is used again (c3a7dd3f) | A profile of allocations, before | It had 770 bytes a call, four times the next line outside TLS handshakes. Collections were not counted | Kept |
| Two more phrases for a result on an open stream (ce02894c) | Counted | 98 bytes less for each key. Not timed | Kept |
| A turn's responses are prefetched as they are released | Clusters | Releasing took 2.6 and 2.8 µs against 3.0 and 2.9 | Kept |
| Only a connection's first 16 allocations are prefetched | Switched, twice | 1.2% and 1.6% less | Kept |
| The next database is prefetched while this one is sealed, 12 or 16 lines at a time, into either cache | Switched | 2 to 7% more | No |
| No prefetching of statements; of the pages that the last turn changed; of other lent pages | Switched, twice | -1 to +1%; 0 to +1%; -1 to +4% | No |
| Whole pages are prefetched into the second cache | Switched, twice | 0 to 3% more | No |
| The program's code in huge pages | Clusters | 149, 163, 163 against 145, 159, 157 | No |
| Go with a profile of the same load, which adds 4 minutes of CPU to a first build | Clusters | 153, 163, 161 against the same | No |
| SQLite without symbol interposition and shared caches | Clusters | 164, 164, 167 against 173, 167, 181 | No, as above |

Whole clusters, against 8c37632c, with other work beside these changes. **The aim of 0.7 is missed.** Both builds refused calls at the higher rates, and that is in their CPU.

| µs a write | 8c37632c | Later | Ratio |
|---|---|---|---|
| Five secure nodes in memory, 0.15 of the size, 46,000/s for 10 s; alternating and audited | 127, 126 | 108, 104 | 0.84 |
| Acknowledged a second | 39,288, 40,382 | 44,564, 45,695 | |
| Three reference nodes at full size, 27,000/s for 20 s, against 2813f850; once, and **ended before the audit** | 159 | 147 | 0.92 |
| Its best 5 s | 122 | 112 | 0.92 |

The first row was run again an hour later, on a busier machine, in this order: 1af03927 135, dde3e70a 111, 8c37632c 161, 1af03927 149, dde3e70a 110 and 1af03927 110. All were audited.
**So no gain over dde3e70a shows, and two runs of three were much worse**, with 33,400 and 36,900 acknowledged a second against 44,000. Whether that was the machine or the build was not found out.

**The wrong guess** was again that the turn waits for memory which it could have asked for sooner. Without any prefetching of its statements it is no slower, and prefetches that are spread through
sealing cost what they did in one burst. Presumably the processor's few outstanding misses are the limit, and sealing needs them too. Only touching fewer lines would help.

A profile at full size, ten minutes into 22,500/s, is as flat as the earlier ones. By its stacks, we estimate that a quarter of a write's cost there comes once a turn:
the entry on three replicas, the six pages that every turn changes, and the commit. The rest comes with each call, however long the bursts are.

## Interactive transactions and reads

Five secure nodes in memory, 400 databases at a tenth of the size, 6 or 7 s a rate, **one run each** on a crowded machine. The later build is the same, with what had changed outside the turn. Every audit passed.

| p99, ms | bbdd1d78 | Later |
|---|---|---|
| 3,000 transactions/s | 155 | 50 |
| 4,000 | 369 | 68 |
| 5,000 | 1,040 | 381 |
| The most that were acknowledged a second | 4,859 | 5,680 |
| 60,000 reads/s | 45 | 22 |
| 75,000 | 299, with 73,100 acknowledged | 453, with 69,922 |

So 4,000 hold where 3,000 just missed, and the aim of 1.4 times the rate is not shown. Near 5,000/s an earlier profile had 975 µs a transaction: the turn 303, links 183, the engine 150, clients' sockets, TLS and HTTP 171, and routing 64.
The busiest firm's lock [still sets the limit](interactive-rate.md), with six hops for each step. Two of those are its confirmation. A follower that forwards a call could vouch for its term with it, and so spare two calls in five both. That was not built.
