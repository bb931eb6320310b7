# Results that wait for a slow commit are in no account

Status: fixed

**Found by.** A tester of the fix for [the shares of memory](shares-of-memory-exceed-the-node.md).

**How it showed.** One database had 200 clients that each wrote a row and read 30 MB. Its leader, of 3 GiB, peaked at 449 MiB. With its followers paused for
2.5 s it reached 1,215, and with slow followers and a write of 240 MB ahead of those calls, 2,384.

**Cause.** A result was charged while it was made, and again while it waited for its reader, but not in between. Turns go on while a commit takes its time, so
a database could hold a result for each of its 2,048 calls.

**Fix.** A result of over 16 KiB is borrowed from the node until the call is answered. Without room the call is undone, and gets `NOT_APPLIED`. The
last load then peaked at 1,597 MiB.

**Test.** `database.TestResultsThatWaitForTheirCommitBorrowFromTheNode`.

**Cost.** Calls with large results are refused sooner while commits are slow.
