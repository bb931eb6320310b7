# A database that was vacuumed under a lowered limit grew past it again

Status: fixed

**How it showed.** A database of 20 MB got a limit of 2 MiB. After `DELETE` and `VACUUM`, an `INSERT` took it to 18 MB.

**Cause.** SQLite raises `max_page_count` to the present size, and it was set only when the limit changed.

**Fix.** It is set again before a write, if a file that was over the limit has shrunk.

**Test.** `sqlite.TestADatabaseThatShrinksBelowItsLimitStaysThere`.

**Found by.** The tester of clients.
