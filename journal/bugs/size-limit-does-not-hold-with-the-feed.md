# With the feed on, a database grew past its size limit without bound

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Under a limit of 8 MiB, 95 MiB of inserts succeeded.

**Cause.** An entry may extend the file, and trimming then frees as many pages. SQLite's limit only stops a file from growing, so the tenant took those.

**Fix.** While the file is beyond its limit, a commit that adds anything is refused if the pages in use are too.

**Test.** `database.TestThePagesThatAFeedFreesAreNotTheTenants`.
