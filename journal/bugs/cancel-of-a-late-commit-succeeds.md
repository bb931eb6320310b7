# `query cancel` succeeded for a late `COMMIT` whose transaction had committed

Status: fixed

**Found by.** The tester of the core, when `test/independent/record` broke D156 once.

**How it showed.** A client gave up on the call `[COMMIT, long SELECT]`, and sent `COMMIT` to another node, which committed. The first call
arrived after that, and was listed. `query cancel` answered 200, which promises that the call's transaction is undone. With the calls sent in
that order it happened 4 times of 4, in 0.2.0's code too. The client was told the truth, and nothing was lost.

**Cause.** The late call had no open transaction, so it was cancelled like one that stands alone.

**Fix.** A call is marked before it runs if it asks how its transaction ended, and that has committed or the stream cannot tell. A cancellation
still stops it, and answers `OUTCOME_UNKNOWN`. That covers a late `ROLLBACK` or `RELEASE`, and a transaction with a key. A call that begins the
next transaction is cancelled as before. The repeat of a call with a key needed nothing: it gets the recorded result, and does not run.

**Test.** `database.TestACancellationIsNotFinalIfAnotherCallHasCommittedItsTransaction`.
