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
