# A query that commits could fail with "the statement is a long one"

Status: fixed

**Found by** the tester of overload, once.

**How it showed.** `SELECT optimize(f) FROM f LIMIT 1` on FTS4 got that error, which is meant to move a long read to a snapshot. Nothing was lost.

**Cause.** A read could run out of patience until its first write. With `auto_vacuum`, a commit reads pages before it writes any, and then goes on although it was stopped.

**Fix.** A statement that has begun to commit is patient.

**Test.** `sqlite.TestAQueryThatIsCommittingIsNotCalledLong`.

**Cost.** None.
