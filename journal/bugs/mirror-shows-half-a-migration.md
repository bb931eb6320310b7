# A report on the mirror saw half of a migration

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** A new column had its default in all rows, which no state of the database ever had.

**Cause.** The event and its rows are two entries, and a page could end between them.

**Fix.** The mirror applies such an event only once it knows what follows.

**Test.** `consumers.TestTheMirrorNeverShowsHalfOfAMigration`.
