# A `REGEXP` with many groups took memory that was in no account

Status: fixed

**Found by.** The tester of overload.

**How it showed.** Eight searches with 2,000 groups each took 470 MiB, and a neighbour was refused.

**Cause.** Each thread of Go's matcher has room for all captures.

**Fix.** In a pattern with over four groups, each `(` becomes `(?:`. The node now holds 26 MiB for the same searches.
The text is rewritten, since by the library's source printing the parsed tree visits each character of a wide class, which cannot be stopped.

A pattern of over 1,000 instructions also borrows its memory while it matches. A later tester had got a node killed by 1,500 writes that each waited
for their turn with 3 MB of it (waiting-regexp-writes-kill-a-node).

**Test.** `pattern.TestGroupsTakeNoMemoryInAMatch` and `sqlite.TestALargePatternBorrowsItsMemory`. `TestAPatternMeansTheSameWithoutItsCaptures` compares random patterns with what they become.

**Cost.** One more pass over such a pattern when it is compiled. A large one can get `NOT_APPLIED` at a node that is short of memory.
