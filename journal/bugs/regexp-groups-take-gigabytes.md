# A `REGEXP` with many groups takes memory that is in no account

Status: open

**Found by.** The tester of overload.

**How it shows.** Eight searches with 2,000 groups each took 470 MiB, and a neighbour was refused.

**Cause.** Each thread of Go's matcher has room for all captures.

**To try.** Drop the captures before compiling. By the library's source, printing the parsed tree without them visits each character of a wide class, which cannot be stopped.

**Test.** `pattern.TestGroupsTakeNoMemoryInAMatch` is expected to fail.
