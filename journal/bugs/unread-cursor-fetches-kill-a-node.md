# A socket that does not read its cursor's answers can get a node killed

Status: open

**Found by.** The tester of overload.

**How it shows.** A read-only client sent 480 fetches for rows of 6 MB, and read nothing. The kernel killed a node of 3 GiB within ten seconds.

**Cause.** A fetch counts for 16 KiB, but queues a whole spooled row.

**To try.** Borrow a row's size before reading it from the spool.

**Test.** `overload.TestAnswersToFetchesThatAreNotReadAreBounded` is expected to fail.
