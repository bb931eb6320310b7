# In Python, rows between `SAVEPOINT` and `RELEASE` were dropped

Status: fixed

**Found by.** The tester who worked from other projects' bug reports.

**How it showed.** `SAVEPOINT`, `INSERT`, `RELEASE` and `close()` succeeded, and stored nothing. `sqlite3` stores the row.

**Cause.** The client put a `BEGIN` of its own ahead of the savepoint, so the `RELEASE` was not the outermost.

**Fix.** The savepoint begins the transaction, and each `RELEASE` in it is sent as a commit is. The node's answer says whether it was one. Under `with_key` that is refused, since a key needs `BEGIN IMMEDIATE`.

**Test.** `test_releasing_the_first_savepoint_commits`.

**Cost.** Such a transaction takes the write lock only with its first write.
