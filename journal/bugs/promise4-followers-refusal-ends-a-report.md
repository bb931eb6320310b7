# A follower's refusal ended a report that the leader could have run

Status: fixed

**How it showed.** By reading. A busy leader offers a report to its followers. If one was overloaded, or had no room for temporary
files, the client got its `NOT_APPLIED`, though the leader is said to run what they do not.

**Cause.** The router took any refusal of a visit as final.

**Fix.** That is so only for the node that has the call's transaction. Otherwise the call returns to the leader as a late one, which
is accepted or refused at once, so that a refusal does not take two waits.

**Test.** `route.TestOnlyTheNodeThatHasACallsTransactionCanRefuseAVisit`.

**Cost.** Calls between nodes have a new stage, which an older node rejects.

**Found by.** The search for bugs in 31ebb87.
