# A `REGEXP` with many groups took memory that was in no account

Status: fixed

**Found by.** The tester of overload.

**How it showed.** Eight searches with 2,000 groups each took 470 MiB, and a neighbour was refused.

**Cause.** Each thread of Go's matcher has room for all captures.

**Fix.** In a pattern with over four groups, each `(` becomes `(?:`. The node now holds 26 MiB for the same searches.
The text is rewritten, since by the library's source printing the parsed tree visits each character of a wide class, which cannot be stopped.

**Test.** `pattern.TestGroupsTakeNoMemoryInAMatch`. `TestAPatternMeansTheSameWithoutItsCaptures` compares random patterns with what they become.

**Cost.** One more pass over such a pattern when it is compiled.
