# Long writes that shared a CPU all ran out of time

Status: fixed

**Found by.** The tester of overload.

**How it showed.** Ten writes of 6 s each all failed after 30 s, and were told to do less. Long writes with `REGEXP` or many rows held a neighbour's small ones up for seconds (long-writes-in-go-hold-up-small-ones).

**Cause.** Any number of long writes ran at once, and their limit was wall time. Those that ran Go code took all of the runtime's processors.

**Fix.** [They take turns](../decisions/long-writes-take-turns.md), with the wait for the CPU off their clock. After 30 s of it, all but the oldest get `NOT_APPLIED`. So does any write whose limit went on waiting, with or without a key.

**Test.** `database/longwrite_test.go`, `timeshare/writes_test.go`.

**Cost.** On a busy node a write can hold its database for a minute, and the oldest of many for about a minute and a half, where it was 30 s. Each call reads the clock once more, and each hundred instructions read a coarse one.
