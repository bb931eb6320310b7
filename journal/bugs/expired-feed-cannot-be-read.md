# A large feed that had expired could not be read

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** Every read worked for 10 s, and got 503.

**Cause.** It fetched expired entries 256 KiB at a time, each time scanning 10,000, and a retry started over.

**Fix.** One statement passes over 10,000, a page's scan ends with the page, and after 3 s a read answers with how far it has got. 256 MiB take 1 s. Bisection would trust the order of dates.

**Test.** `database.TestAReaderSkipsALargeExpiredFeedInFewCalls`.
