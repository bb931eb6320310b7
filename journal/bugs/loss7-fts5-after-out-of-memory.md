# A full-text index was committed corrupt after a statement ran out of memory

Status: fixed

**How it showed.** An `INSERT` got `SQLITE_NOMEM`. The `COMMIT` that followed, or the next stream's write, succeeded, and
`integrity_check` then failed on every replica.

**Cause.** FTS5 writes out its pending terms when a statement begins, before the point to which SQLite can roll that statement back.
Stopped there, it leaves half of them in the transaction. It also keeps state in the connection that outlasts a rollback.

**Fix.** A refused allocation stops its statement, even if a virtual table hides the failure. After a statement that ran out of memory
or time, `sqlite.Conn.Recover` rolls back a transaction that has written, and has virtual tables connect anew. If any are in use it does
the same after `SQLITE_FULL`, and has them connect anew after a read is moved to a snapshot. No corruption was seen from those two or
from the time limit: they stop FTS5 in the same places. A connection that the node fails is closed: see
[wrong6](wrong6-shortage-called-the-statements-error.md).

**Test.** `database.TestAWriteThatRanOutOfMemorySpoilsNoLaterOne`, `database.TestNoLimitLeavesAnIndexHalfWritten`.

The script that first showed it with real nodes filled the memory that connections share, and relied on `SQLITE_NOMEM` from single
statements for that. Such a shortage now refuses the whole call, so the script cannot run as it was. A copy that also takes
`NOT_APPLIED` for that error found a corrupt index at its 71st attempt before the fix, and none in 150 after it.

**Cost.** Such errors end a transaction that SQLite would sometimes have kept open. A database that uses virtual tables loads its
schema again for each long read that begins on its writer.

**Found by.** The search for bugs in 31ebb87.
