# Reads that were stuck inside a function took a node's CPU at normal priority

Status: fixed

**How it showed.** A read-only token sent one slow `trim()` after another, each in a transaction. Over a hundred threads then ran for
hours, also after a revocation, and other databases' calls waited.

**Cause.** A reader was lowered, and could be refused, only from SQLite's progress handler, which one long function never reaches. It
gave up its slot after 250 ms, and the next began.

**Fix.** A timer lowers a reader's thread once it has worked for 5 ms. A database that has four such silent reads is refused any new
one. Those that run are ended at their time limit: see [tenant1](tenant1-function-cannot-be-stopped.md).

**Test.** `database.TestAReadIsLoweredInsideOneLongFunction`, `timeshare.TestATenantWhoseReadsAreStuckGetsNoMore`.

**Cost.** One timer for each call on a snapshot. On a node with no CPU to spare, reads that are merely starved count as stuck too.

**Found by.** The search for bugs in 31ebb87.
