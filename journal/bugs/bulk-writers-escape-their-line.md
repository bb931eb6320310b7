# Bulk writers that read, or have waited, pass for small ones

Status: fixed

**Found by.** A tester of the fix for [small writes that were rationed](small-writes-are-rationed-for-bulk-work.md).

**How it showed.** Beside 250 databases that ran `SELECT 1` before each rewrite of 0.7 MB, a neighbour made 93 single-row writes in 45 s, and had 20 refused. Without
the reads it made 352, and none was refused.

**Cause.** A database is judged by its last call, so any read puts its next large write in the line of the small ones. And by reading: one that had been made to yield for
10 s counts as having done no bulk work, and is let through just when the node rations writes.

**What was tried.** For 10 s after bulk work, a read left the database in that line, and one that must yield was never spared. The neighbour then made 372 writes,
and had none refused. But a database with one large write in 12 s had 102 of its 160 reads refused, which a second rule mended. And under overload, on nodes that were
short of CPU, a busy database with a few large writes took none for over 36 s, and refusals took 30 s. That showed in 3 of 4 such runs, and in none of 7
without the two rules. It is worse than this bug, so both rules were undone.

**Fix.** [A write is charged once its size is known](../decisions/charging-writes.md). The line is chosen for each call, and a read neither stands with the bulk work nor hides it.

**Test.** `database.TestOnlyWritesThatFollowBulkWorkStandInItsLine`, `TestSmallWritesAreNotRationedForWhatBulkWorkHasDone`.
