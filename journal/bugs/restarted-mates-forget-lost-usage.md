# Usage lacked the counts of a lost disk, and did not say so

Status: fixed

**Found by.** The fixer of access, from the code. The last case was a lead of the tester of access.

**How it showed.** Reports lacked calls without `"incomplete"`:

1. if the mates of a dead node had restarted before it was emptied or removed;
2. for the day before, if it died in the first minute after midnight;
3. if it had stopped in good order while the directory took nothing, and was then emptied. This case is only from the code;
4. on later pages of `GET /v1/databases?node=`, for up to a minute.

**Cause.** Mates remembered one day, and only in memory, and took a goodbye for proof that all was written. Only that list's first page had the nodes write.

**Fix.** Mates keep what they have seen in `tmp/counting/mates`. A disk that goes without a drain has the days of its last two minutes marked. Every page has the nodes write.

**Test.** `simulation.TestUsageNamesTheDaysOfADiskThatWasLostWhileItsMatesWereDown`, `TestALaterPageOfANodesDatabasesHasTheLatestCalls`.

**Cost.** One small synced file when a mate comes or goes. A day can be called incomplete although it is whole: if a stopped node is emptied or removed without a drain, or a mate is down all through a drain.
