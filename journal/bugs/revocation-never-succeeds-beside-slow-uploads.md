# Beside a bucket whose uploads took seconds, a revocation never succeeded

Status: fixed

**Found by.** It was a known issue.

**How it showed.** At 4 s an upload, each repeat answered `OUTCOME_UNKNOWN`.

**Cause.** It waited 10 s at most, and not at all while packs were late. Each repeat changed the settings again, and needed two more uploads.

**Fix.** It waits up to 40 s while the database's own upload is under way and the store still answers reads.

**Test.** `TestARevocationWaitsForUploadsThatAreSlow` in `test/backup`.

**Cost.** If only uploads hang, that answer takes 40 s. The revocation is in force from the start.
