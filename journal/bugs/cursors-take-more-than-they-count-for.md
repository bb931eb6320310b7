# A socket's cursor takes many times what it is counted for

Status: fixed

**Found by.** A tester of the fixes for clients' memory.

**How it showed.** One read-only token opened cursors on results of 1.7 million nulls. A node of 3 GiB lent 119 MiB for them, and peaked at 1,489 MiB.
With six databases it lent 380 MiB, and peaked at 2,278 MiB. It was not killed.

**Cause.** A cursor is counted as the leader's reply. But that was decoded value by value, which took over thirty times its size, and was then kept as
entries, which for narrow rows are twice as long.

**Fix.** Rows are copied as they are, and become entries as they are fetched. The peaks are 653 and 1,354 MiB. The entries that begin and end a step
are still longer than in the reply, by about half.

**Test.** `socket.TestACursorTakesAboutWhatItsReplyIsCountedFor`.

**Cost.** None.
