# `PRAGMA max_page_count` showed no limit on a snapshot

Status: fixed

**How it showed.** Beside an open write transaction it gave 4294967294.

**Cause.** Only the writer's connection has the limit.

**Fix.** A reader answers from the limit that the writer last had. A long call that a follower runs, and that also asks this, still shows none.

**Test.** `database.TestASnapshotKnowsTheSizeLimit`.

**Cost.** None.

**Found by.** The reader of the project's own list of known bugs.
