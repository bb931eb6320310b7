# Long reads

**Decision.** A read that passes 0.7 ms starts again on a snapshot, where a scheduler runs one for each CPU at the lowest priority,
short ones first, and refuses within a second what it cannot serve. A busy leader offers it to its followers.
A deferred transaction moves with its read, and comes back to write if nothing has changed.

All runs here were small, and made on a machine that other work shared: five nodes on a CPU each, data in memory, 100 busy firms of
5 to 200 MB, 10,000 postings/s, and 10 s at each rate. Every run passed its audit. None was on reference nodes.

    flotilla bench month-end --databases 500 --busy 100 --serve-flags "--log-limit 256MiB" \
        --rate 10000 --reports 20,40,120 --duration 10s --warm-up 3s

## The problem

Up to 32 readers ran at nice 19, and that protected nobody. A thread that the kernel keeps waiting still holds one of the Go runtime's
processors, of which a small node had two. The readers' CPU also counted as a shortage, so postings were made to coalesce. Nothing
was refused until it had waited 15 s. An earlier trial with four readers and six processors mended the postings, and left a tenth of the
short reports 3 s behind long ones.

## Results

Three runs each, in turn. "Leader" is the last column's build with no referral to followers.

| | Reports/s | Before | Leader | Followers too |
|---|---|---|---|---|
| Postings' p99, ms | 20 | 74, 91, 70 | 22, 17, 21 | 20, 21, 18 |
| | 40 | 126, 170, 264 | 29, 23, 27 | 28, 26, 29 |
| | 120 | 30 to 49% refused, and 1 to 5 elections | 30, 33, **185** | 32, 29, 31 |
| The same in a firm that is reporting | 20 | 82, 105, 76 | 23, 19, 23 | 21, 23, 19 |
| | 40 | 143, 193, 315 | 32, 25, 29 | 31, 28, 34 |
| | 120 | refused | 29, 34, **100** | 33, 30, 32 |
| p99 of reports under 50 ms in stock SQLite | 20 | 614, 733, 422 | 557, 442, 381 | 436, 324, 259 |
| | 40 | 561, 774, 1,221 | 717, 496, 578 | 299, 257, 350 |
| p99 of all reports, s | 20 | 2.7, 7.5, 2.4 | 2.9, 0.9, 2.2 | 1.9, 1.2, 0.7 |
| | 40 | 4.7, 5.6, 9.7 | 6 refused, 2.3, 4.6 | 1.9, 1.2, 1.9 |
| Served a second | 120 | 86, 83, 64 | 87, 77, 74 | 83, 88, 84 |
| Longest time to a refusal, s | 120 | 16.1, 4.9, 5.4 | 0.77, 0.76, 0.79 | 0.79, 0.77, 0.77 |
| Peak memory, MB | 120 | 652, 620, 580 | 897, 861, 925 | 772, 747, 790 |

Neither new build refused a posting or had an election. The cause of the 185 ms was not found. A report that arrived within the 10 s counts
as served even if it ended after them, so the rate served overstates what a long run would hold.

With `--deferred` at 20 a second, the p99 of postings in the reporting firm fell from 733 ms (one run) to 20, 24 and 23. At 40 it fell from
1,950 to 27 (one run each). Short reports had a p99 of 283, 279 and 506 ms at 20: a transaction does not go to a follower.

With no reports, 15,000 postings/s on 400 small firms and 200 pages/s, a write cost 257, 259 and 257 µs before, and 259, 261 and 257 after. The
postings' p99 was 21, 29 and 20 ms before, and 13, 24 and 23 after.

## Priority

The kernel puts postings first, since only it knows at once when a socket has something. The scheduler sees to it that there is just one thread
of low priority for each CPU, and the runtime gets a processor for each. One run each, when rounds were still 5 ms apart:

| Postings' p99 at 20, 40 and 120 reports/s | ms |
|---|---|
| Before | 77, refused, refused |
| Nice 19 | 39, 40, 38 |
| `SCHED_IDLE` | 39, 39, 44 |

`SCHED_IDLE` gained nothing, and a thread that is starved while it holds a lock would hold it five times as long.

Rounds now shorten until three quarters of the CPU are in use. Had they ignored the readers' time, as coalescing must, they would have
left reports a quarter. So readers lengthen rounds, up to 4 ms, and are no shortage to anything else. That is why the postings' median
rises from 6 ms at 20 reports/s to 17 at 120.

## Order and refusal

Always running the read that has had least is best for the mean, but under overload it gives every read a few milliseconds and ends none.
So reads of up to 64 ms run one after another, and are refused before they begin. A read is judged once, within 0.7 s. A client can act on
that, and little is wasted.

Two things were wrong at first. Long reads got half of the CPU instead of a quarter, because what they were owed was rounded up to each
pause; the policy's own test showed that. And since the database that had used least always went first, a busy one's short report could be
accepted and then passed for ever: p99 was 3 to 6 s at 120 a second. With overdue reads first it is 1.6 to 2.8 s.

## Followers

The leader confirms the read as any other, and answers with its commit index in place of a result. The node that has the client then asks each
follower, and last the leader again. So no node needs news of another's load, and a follower that fails leaves no doubt, since it cannot write.

At first a follower took a report if it had any fewer than the leader. At 120 a second that served 83 and 87, against 100 on the leader alone.
Every node is full then, and a follower must first replay changes that its leader has at hand. Now it must have under half as many. The runs above
no longer show a loss, though they vary by as much. An idle leader refers nothing, so that a quiet cluster keeps one copy of a report's pages in
its caches. What the second copy costs where memory is short has not been measured.

## Starting again, and transactions

A read could go on from where it is, if its connection were switched to a snapshot and its thread left the turn half way. That would
have to unwind a turn from inside SQLite. Starting again after 0.7 ms of the thread's own clock is simpler. The clock replaced a count of 100,000
instructions, which was 4.5 ms on average and 30 for a ledger, and which `count(*)` never reached.

But so short a limit must not decide who keeps the write lock. An ORM's transaction that sums a few thousand rows and then writes would
fail every time on a busy database. So the lock stays with the transaction for its first 2 ms on the reader, and its next call returns to the writer.

It may return only under the leadership in which it began. Otherwise another leader could have called it lost, and a late copy of its
`COMMIT` could still succeed. Its commit's row is chosen before it moves, since the call that returns may also be the one that commits.

## One report alone

Its time as a multiple of stock SQLite's, on the firm of 200 MB (`--phases one-report`), one run to a row:

| Cache | Trial balance | Profit by month | Aged debtors | Ledger | All |
|---|---|---|---|---|---|
| SQLite's, 2 MB | 1.37 | 1.40 | 1.17 | 1.09 | 1.30 |
| SQLite's, 48 MB | 0.76 | 1.76 | 1.32 | 1.16 | 1.12 |
| 512 KB, and 32 MB of pages read twice, in a map | 1.06 | 1.62 | 1.23 | 1.22 | 1.24 |
| **2 MB, and 32 MB of pages read twice** | 0.92 | 1.32 | 1.17 | 1.07 | 1.07 |
| The same again | 0.92 | 1.31 | 1.07 | 0.97 | 1.04 |

The profile shows the kernel's copy of each page first, at 17%, and the hash at 3%. The trial balance reads 15,000 pages 550,000 times,
so a cache pays. The profit makes 260,000 reads of 105 MB, round and round, so a cache that evicts never hits, and only spoils the
processor's own. It still misses the aim of 1.2. Putting stock SQLite's file on the same kind of file system changed nothing.

## A cold cache

Read-ahead followed one forward scan, so a join or a backward scan made a read for each page. A query is now followed by spans of
256 KiB. Against a model of the page cache, for a file of 12,800 pages:

| | Operations | Waits |
|---|---|---|
| Forwards, or every third page backwards | 409 | 10 |
| Two places at once | 410 | 12 |
| Every page, out of order | 447 | 51 |
| 40 scattered pages | 40 | 40 |

Half of the operations ask whether a span is cached, which starts a read of one page. Without them a warm file would be charged to the
disk's budget. The time on a real disk has not been measured.

The variant without reads on followers has no commit of its own. It is 2168b66 with `backlog == 0` changed to `backlog >= 0` in
`internal/database/visit.go`, so that no read is referred. The two have not been compared on reference nodes.

## The schedule, in short

Its first 0.7 ms run among the writes, and are thrown away. It then waits until a majority has confirmed the leader, and starts
again on a thread of its own.

| It has had | It runs |
|---|---|
| Under 2 ms of CPU | At once, at normal priority |
| Under 64 ms | At the lowest priority, one after another. These get three quarters of what is left |
| More | At the lowest priority, in turns of 32 ms |

Within each row, the database that has used least in the last few seconds goes first, but a report of the second row that has waited 1.2 s
is not passed again. A report that waits for the disk lets
another run. From a cold cache it reads 256 KiB at a time, ahead of itself, out of the same budget as checkpoints.
It keeps pages that it reads twice; all reports together may use a 48th of the node's memory for that.

## Details that the manual leaves out

These hold for 0.2.0.

### Reports

One that goes straight into
a single slow function keeps its database's writes waiting for about 0.2 s.

### Long reads

| Send it | It holds the write lock | Later statements of the stream see |
|---|---|---|
| Alone, or in a batch | Never | The latest state |
| In `BEGIN TRANSACTION READONLY` | Never | The same snapshot |
| In `BEGIN DEFERRED`, as ORMs do | Until it has had about 3 ms of CPU, or waited 25 ms for them | The same snapshot |
| In `BEGIN IMMEDIATE`, or after a write, a savepoint or `PRAGMA defer_foreign_keys` | To the end of the transaction | The same state, and their own writes |

A deferred transaction that has given up the lock may still write, if nothing else has changed the database and it has the same
leader. Otherwise the write gets `NOT_APPLIED`, and the transaction is lost. On a busy database that is nearly always, so
**use `BEGIN IMMEDIATE` to write after a long read.** A call that has both the read and the text of an `INSERT`, `UPDATE`, `DELETE` or `REPLACE` never fails in this way, but holds the lock throughout.

A transaction on a snapshot stays on the node that ran its first statement, and is lost only with that node or its file.

### What a report costs

Short reports go before long ones, and the database that has used least goes first (`flotilla_sql_reader_cpu_seconds_total`).
A leader that has a report already offers the next to its followers, if the call opens and closes its own stream and has no idempotency key.

### When a report is

A node runs [a limited number](../../docs/reference/limits.md#databases-and-calls) of long reports, and one database may have half of them. It takes no more while they run twelve times slower than they would alone. A surplus report gets this within a second:

    NOT_APPLIED: the node has more long reads than it can serve soon; retry after a pause

That ends its transaction, and counts in `flotilla_sql_long_reads_refused_total`. A report that lasts its first second ends early only:

- at the [time limit](../../docs/reference/limits.md#time), which other reports can extend to a minute. If it has hardly had the CPU by then, its error is `NOT_APPLIED`;
- with `NOT_APPLIED`, if the node's snapshots keep over 128 MiB of old pages, and its database's keep the most.
