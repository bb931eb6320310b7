# A reader skipped the commits of a namesake that had been undeleted

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** The webhook got `replaced`, `recovered` and the last commit, but not two earlier ones that the feed still had.

**Cause.** A cursor of another database went on from the last group's first entry.

**Fix.** It goes on from the start, and gets `trimmed` as well if that is gone.

**Test.** `database.TestANamesakesReaderGetsAllThatItsFeedKeeps`.
