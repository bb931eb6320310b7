# A cluster that had just said it was ready stopped when one node paused

Status: fixed

**How it showed.** `elastic.TestAMajorityGoesOnOnceItsOnlyKeeperIsGivenUp` paused a node about 100 ms after the founding of three. Another then waited for it as its only keeper, and the directory took no write.

**Cause.** A founder lists the peers that it has heard when it gets its first replica. In 139 of 240 starts that was one of two. It lists the other a moment later, but the first must record that.
The window is old. We think that quicker rounds let the test get into it, since creating its databases now takes 15 ms each.

**Fix.** For its first second, a node is not ready while a peer that is present is missing from its list in force. The rule of keepers is unchanged, so a node that fails before all are ready can still make another wait for it.

**Evidence.** Forty clusters each had a node paused as soon as all were ready. One stopped before the fix, none after it, and none with bbdd1d78. That is too few to show much.

**Test.** `identity.TestANodeEnlistsUntilItCanDoWithoutItsFirstKeeper` covers the condition, and the test above its use.
