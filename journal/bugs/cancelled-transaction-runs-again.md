# A cancelled transaction committed

Status: fixed

**Found by.** The tester of the record, and that of large databases.

**How it showed.** Three cases:

- `cancelled-transaction-runs-again`: the answer to its first call was lost with a link. An operator cancelled the idle transaction, with 200. Its sender then began it anew.
- `cancel-says-ended-of-an-open-transaction` and `cancel-says-ended-of-a-write-that-is-staging`: the listed id got 404, and the write went on to commit.

**Cause.** An idle transaction was taken to have no sender. And an id belonged to one run of one call.

**Fix.** A transaction remembers who sent its first call, until a second comes. That router must promise not to repeat it, or know that its answer arrived; otherwise the outcome is unknown.
The id stays on the call and passes to its transaction. A cancellation waits for a listed call that is between two runs.

**Test.** `database.TestAnIdleTransactionNeedsItsSenderUntilItsSecondCall`, `TestACallAndItsTransactionKeepOneID`; `route.TestAnAttemptThatIsOverIsFinalOnlyIfItsAnswerArrived`.

**Cost.** Cancelling a transaction of one call answers `OUTCOME_UNKNOWN` if the node that took it is silent, or has since lost its link to the leader. It is undone all the same.
