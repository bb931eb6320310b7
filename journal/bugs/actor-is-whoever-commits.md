# A transaction's rows were put down to the token that sent `COMMIT`

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** Ann's update was logged as Bob's.

**Cause.** The actor was that of the last call.

**Fix.** It is whoever ran a statement that wrote, and all of them if there are several. To refuse the second subject would have made the feed fail a write.

**Test.** `database.TestTheActorIsWhoeverHasWritten`.
