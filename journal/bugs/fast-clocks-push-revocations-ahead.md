# A clock that was ahead makes later revocations refuse new tokens

Status: fixed

**How it showed.** A node starts with a clock that is a year ahead, or serves a token of such a date, and its clock is put right.
From then on a revocation in its cell gets a cut-off a year ahead, and the database refuses every new token from
`flotilla token --db`. A name that is deleted and created again inherits such a cut-off. If two nodes started so, new databases
get one too, until those nodes restart. No revoked token is let in.

**Cause.** [A revocation's cut-off lies above every date that was served, and every time that a node
remembers](access2-revocation-with-slow-clocks.md). A clock that was ahead and is put right looks just like a right clock that
is set back, and then the cut-off must not follow it.

**What was tried.** A time that only one node remembered was ignored. That left a revoked token working in another history, and
was undone. Revoking only the stretches of time that some clock has shown was weighed and not built: a jump ahead looks like a time in which the
cell was down, so the tokens that were made then would outlive a revocation.

Two more ways were built in the simulation, and dropped, since each lets in a revoked token that is refused today:

- Served dates for each database, and not for the cell, mend only the case of the served token. Another database's token of that date, which
  nobody had used yet, then outlives its revocation.
- Making the nodes forget the time, as an operator might, mends all cases. But every token that is dated before the forgotten time outlives the next
  revocation. An operator who knows that the clock was wrong still cannot know that no token was made by it.

No fix is left to try. Take a cell that was down for a year, and in which one node starts with the right time and is then set back like the rest. Its nodes
see just what they see in this bug. A token from the first hour of that year must never work after a revocation, and it is byte for byte the new token that
is refused here. One of the two must be judged wrongly, and a refusal is the lesser harm. `flotilla db token` has no such fault.

**Fix.** [No token is judged by its date any more](../decisions/tokens.md#no-clocks). A cut-off that a wrong clock has left in the future is an epoch like any other.

**Test.** `simulation.TestNoClockDecidesWhetherATokenIsRevoked`.

**Cost.** As for [the other bug of dated tokens](token-dated-beyond-the-cluster.md).

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
