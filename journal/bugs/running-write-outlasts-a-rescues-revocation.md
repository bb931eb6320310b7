# A write that is running outlasts a revocation by a rescue

Status: fixed

**Found by.** A tester of the fix for [a floor that rises during a call](floor-that-rises-during-a-call.md).

**How it showed.** On five nodes, a token sent an `INSERT` that took 7 s. Within the first second a rescue ended a node's wait, and answered that all tokens
were revoked. A read then found no row, and the write committed after that. An ordinary revocation in its place answered only once the write had committed.

**Cause.** An ordinary revocation takes its turn among the database's writes. A rescue raises a floor at every node, which is looked at when a call begins,
and waits for no call. Only calls that a leader had begun by then are affected.

**What was tried.** No code. Looking at the floor again when the call has run would shorten the gap, but not close it for a write that is on its way to
a majority. For that the rescue must wait for the writes under way at every leader, some of which cannot commit until the rescue has gone on.

**Fix.** [Nothing raises the floor any more](../decisions/rescue.md). A rescue changes the epoch only of a new group, and the old one can commit nothing by then.

**Test.** `simulation.TestARescueRetiresAWaitingNodeAndKeepsRevocations`. The model fails any test in which a group serves after a rescue has ended it.
