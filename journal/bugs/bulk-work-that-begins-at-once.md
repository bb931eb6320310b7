# Bulk work that begins at once has small writes refused for some seconds

Status: fixed

**Found by.** A tester of the fix for [bulk writes that crowd out small ones](bulk-writes-crowd-out-small-ones.md).

**How it showed.** On a node of one CPU with a log of 1 GiB, 150 databases began to rewrite 5 MB within 10 s. All writes were refused for one or two seconds. With a
log of 768 MiB, three databases that wrote 200 MB again and again had up to a tenth of others' single rows refused, for up to 4 s at a time. And beside the 150, a database
that had made one write of 300 KB had its small ones refused for 8 s. Each refusal was a true `NOT_APPLIED`.

**Cause.** Nobody knows the size of a write until it has run, so a database is judged by its last call. Its first large write stands in the line of the small
ones, and goes into the log however little room is left. Its first small write after that waits with the large ones, for as long as the log is nearly full, and
at most a second for each database that does bulk work. And a large write that follows a small one is a first one again.

**What was tried.** [Small writes are no longer rationed](small-writes-are-rationed-for-bulk-work.md) for bulk work, which ended the refusals before and after
the log is full.

**Fix.** [A write is charged once its size is known](../decisions/charging-writes.md), and an open database's first call is never refused for the length of the line.

**Test.** `database.TestAWriteIsJudgedByItsOwnSize`, `TestSmallCallsPassBulkWork`, `load.TestLargeWritesStopAtTheRoomAndThenTrickle`.
