# A node's shortage of memory was called the statement's error, and recorded under its key

Status: fixed

**How it showed.** Thirty databases ran the same `UPDATE` at once. Most got `SQLITE_NOMEM`, and got it again from the idle node when
they retried with their key.

**Cause.** The allocator failed alike for a connection's own limit and for the memory that all share.

**Fix.** A refusal by the pool, or by `malloc`, is a fault of the connection (`sqlite.ErrNoMemory`), as a failed temporary file is.
The call is undone, the connection is closed, and the answer is `NOT_APPLIED`. That holds also while a key is looked up or recorded, and
while a new schema is tried. A connection that has a fault reports that, and not the name that SQLite gave it.

**Test.** `database.TestAShortageOfMemoryIsNoResultOfTheCall`.

**Cost.** The whole call and its transaction are undone, and not only one statement.

**Found by.** The search for bugs in 31ebb87.
