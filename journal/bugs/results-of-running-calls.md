# The results of running calls could kill a node

Status: fixed

**How it showed.** 200 databases each ran a batch that wrote, read 23 MB, and then ran a slow statement. The kernel killed a node of 3 GiB
within 40 s.

**Cause.** A response is counted once its call has ended. Until then each may grow to 32 MiB, and a call that has written keeps its own
thread, however many there are.

**Fix.** Beyond its first MiB, the response of a running call borrows from the pool that SQLite's connections share, and on a snapshot from
its database's part of that. A call that finds no room is undone and gets `NOT_APPLIED`. The same load then peaked at 1,853 MiB.

**Test.** `database.TestResultsOfRunningCallsAreBoundedTogether`.

**Cost.** A call with a result of over 1 MiB can be refused while others fill the pool, and its transaction is then lost. One database's
reports can build about seven of the largest results at once. Such results leave less of the pool for large writes.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
