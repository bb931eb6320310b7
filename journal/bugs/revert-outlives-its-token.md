# A revert changed rows 11 s after its token was revoked

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** It had waited for the write lock.

**Cause.** The token was judged once, at the node that took the request.

**Fix.** Every order carries it, and the leader judges it before and after the work.

**Test.** `feed.TestARevertThatWaitsIsJudgedByItsTokenWhenItActs`.
