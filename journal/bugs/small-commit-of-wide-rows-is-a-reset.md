# An `UPDATE` in a database of 4 MiB was a `reset`

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** The table had 60 columns, mostly NULL.

**Cause.** The notes took nine bytes for each value, and gave up at 64 MiB.

**Fix.** They are packed as an entry is.

**Test.** `database.TestNullsCountAsLittleAsTheyTakeInAnEntry`.
