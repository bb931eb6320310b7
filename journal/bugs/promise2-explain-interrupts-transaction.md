# EXPLAIN of a write rolled back a transaction that had written to an R-tree

Status: fixed

**How it showed.** The statement after the `EXPLAIN` failed with `SQLITE_INTERRUPT`.

**Cause.** A write that has rows left is interrupted, so that resetting it does not commit it. An `EXPLAIN` of one was
taken for that. The interruption lasts while any statement runs, and an R-tree keeps one of its own open.

**Fix.** An `EXPLAIN` is only reset.

**Test.** `database.TestExplainingAWriteLeavesItsTransactionAlone`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
