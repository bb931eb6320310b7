# Checking transactions and reports under load

**Every report names the last entry that it saw, and the audit runs it again in stock SQLite at that entry.**
The name is checked against the history, which catches a stale snapshot. The rows catch a torn one.
A transaction's read must be the balance just before its own writes.

## The problem

The benchmark sent batches only. Applications also send a transaction as eight calls, read a page in ten, and run
reports. A report's answer depends on which postings it saw, and a long one overlaps hundreds, so there is no one
right answer to compare it with.

## Options

Only the last was built, so there are no figures for the others.

| Check | Why not |
|---|---|
| Report on the seeded rows only | Any old snapshot passes |
| Require debits to equal credits | So does any old snapshot, and only the trial balance has both |
| Compute the answers in Go from the history | Cheap, but it is a second implementation of each report, and gives no time to compare with |
| Try every state that the report overlapped | Hundreds of runs for one report |
| **Return `max(id)` of the entries in the same statement, and run it once more in stock SQLite** | It costs the audit each report's time again |

The second run also gives each report's length, by which its latency is classed. It is timed by the thread's CPU
clock, because the audit checks many firms at once. The generator keeps only a hash of the rows.

## The reports' lengths

They were meant to average 50 ms in stock SQLite, with the longest near 2 s. Measured once on the 400 busy firms'
seed files, in CPU time:

| | Mean, ms | Longest, ms |
|---|---|---|
| Trial balance | 101 | 1,247 |
| Profit by month | 58 | 627 |
| Aged debtors | 25 | 240 |
| An account's ledger | 20 | 554 |
| All | 51 | |

The longest is thus shorter than intended at the start of a run, and grows as the firm posts.

## The generator's cost

On one CPU of a busy machine, one run each: 29 µs for a batch with its share of reads at 10,000/s, 22 µs for a read
at 30,000/s, and 314 µs for a transaction at 1,000/s. At that cost 5,000 transactions/s need two CPUs for the
generator, and 15,000 need five.

## What went wrong

- The first audit of PostgreSQL's reports with a half-filled cache of seeds failed. Stock SQLite had been opened
  first, after which Flotilla's binding could no longer configure the library to make the next seed. The two share one
  library, so "stock" here has Flotilla's allocator and no lookaside, though its own file layer and page cache.
- A test's lie was not one. It mixed the columns of an old and a new ledger row by row, but a short ledger only grows
  at its end, so the mixture was the right answer.
