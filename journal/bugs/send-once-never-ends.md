# `--once` never ended while one database was busy

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** The sender fell further behind for as long as it ran.

**Cause.** A database was done only when nothing was left.

**Fix.** It is also done at the entry that was the last when it was first read.

**Test.** `consumers.TestOnceEndsThoughADatabaseOutrunsIt`.
