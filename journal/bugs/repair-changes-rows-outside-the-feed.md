# A repair changed stored columns, and the feed did not say so

Status: fixed

**Found by.** The tester of the feed. It was found by reading.

**How it showed.** After an upgrade of SQLite, the mirror would have kept the old value.

**Cause.** Nothing asked the recorder for an entry.

**Fix.** The repair does.

**Test.** `database.TestTheRowsThatARepairChangesAreInTheFeed`.
