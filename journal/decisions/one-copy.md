# One copy of each page

**Problem.** A posting uses about 20 pages and changes 8. Each turn copied all 20 from the head into SQLite's cache, the 8 into its journal in five pieces each,
and those back into the head. At d1d15c9 that took 40 of a turn's 114 µs. Stock SQLite by itself, over 80 cold databases, needs 16 µs and 416 cold cache lines
with one copy of each page, and 22 µs and 1,548 lines with those copies.

**Design.** The head lends up to 64 frames to its connection, and they stay from turn to turn (`sqlite/lent.c`, `pages/lend.go`).

| When SQLite | Then |
|---|---|
| Reads a page | It gets the head's frame. Nothing is copied, and a page that it has already costs no call into Go |
| Journals it | The head takes a copy, and leaves the frame to SQLite. The journal points to that copy |
| Commits | The head adopts the frames in one call. Its copies are the old images from which the delta is made |
| Rolls back, is cut short, or frees a page without writing it | Nothing: the head has never shown the change |

A prototype did it the other way round: SQLite changed the head's frame, and the journal's copy was put back if the transaction failed. So every way for a transaction to end had to
restore pages, and a checkpoint could see half a change. It also lent nothing while the file had free pages, because SQLite clears one without journalling it.
Here a page stops being shared when it is fetched, if the transaction has changed the header and the header counts a free page. That is true before every such clearing, and
costs a few copies in the transactions that allocate.

A snapshot gets the head's copy, never a lent frame. Lent frames count as held or cached like any others, and when the node's cache is full a connection keeps only those that it uses in every turn.
A transaction with more than 64 pages has the rest in SQLite's own cache. So have `VACUUM`, files with `auto_vacuum` or another page size, and all snapshots.

**Test.** `sqlite.TestLentPagesGiveTheSameBytesAsSQLitesOwn` gives random SQL to a head and to a plain file, with savepoints, failures, snapshots, checkpoints and undos between, and compares every byte.
One difference is allowed: with any journal that stays open, an empty `ROLLBACK TO` has the next commit raise the header's change counter.
In all tests, a shared frame is also checked against its hash when its sharing ends.

## Measured

`database.BenchmarkLongPosting`: 3,600,000 postings to 80 databases, which is what a node leads in twenty minutes, with keys expiring in the second half.
Each alternative ran at the same time as lending, on another CPU of a busy machine. Figures are µs of the leader's CPU a posting.

| Alternative | Its runs | Lending beside it |
|---|---|---|
| Every page is copied in each turn, as before | 66.6 | 58.8 |
| The pages stay in SQLite's own cache, which takes one line | 75.9 | 62.0 |
| Copies stay in slots that are prefetched, and the head shares nothing | 64.5, 66.8, 68.6 | 60.4, 60.0, 57.2 |

The alternatives are 2ea391b, and 26af298 removes them. The simplest is slower than doing nothing, presumably because two cold copies of each page are then touched.
Lending gains 8 µs here, where the prototype gained 17 of 113 on a slower machine. Expired keys leave a growing ledger few free pages, since it takes them again at once.

These were switched on and off within one process, 500 times, and are good to about half a microsecond.

| Change | µs |
|---|---|
| **Prefetch whole only the pages that the last turn changed** | -1.0 |
| Prefetch all of those at the start of the turn, instead of one at each fetch | +1.1 |
| Return slots a dozen at a time, and prefetch the free ones | +0.3 |
| **Index every eighth byte for moved bytes, not every fourth** | -0.4, and deltas as large |
| Every sixteenth | -0.5, and deltas 0.7% larger |

What remains is mostly waiting for memory: the random leaf of an index, and the eight pages that change. Sealing is about 5 µs, as its floor was estimated.
In the wide shape, where a checkpoint covers few writes, checkpoints take 7% of a node and queueing 1.6%. Neither was changed.
