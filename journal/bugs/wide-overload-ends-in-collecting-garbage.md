# With all its databases busy, an overloaded node mostly collects garbage

Status: open

**Found by.** The tester of overload.

**How it shows.** With 6,000 busy databases, a node of one CPU and 3 GiB fell from about 4,000 writes a second to 600, while half its memory was free.

**Cause.** Pending changes are taken off a fixed share of memory, which leaves garbage 25 to 100 MiB.

**To try.** Give garbage what the account has left, and refuse writes earlier.

**Test.** `node.TestGarbageGetsTheMemoryThatIsFree`, which shows the cause and not the collapse, is expected to fail.
