# Long writes that share a CPU all run out of time

Status: open

**Found by.** The tester of overload.

**How it shows.** Ten writes of 6 s each all failed after 30 s. Long writes with `REGEXP` or many rows held a neighbour's small ones up for seconds (long-writes-in-go-hold-up-small-ones).

**Cause.** Any number of long writes run at once, and their limit is wall time.

**To try.** Have them take turns, as long reads do, with the wait off their clock.

**Test.** `overload.TestSomeOfManySlowWritesCommit` is expected to fail.
