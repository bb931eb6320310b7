# A panic in a node's scheduler or router ends it

Status: open

**Found by.** It is what was left of [panics in a turn's commit](panic-in-a-commit-ends-the-node.md). No real one is known.

**How it shows.** Only with a planted bug. The node exits with 2, and its databases fail over as after any crash, though a panic in a call should end only that call.

**Cause.** The scheduler and the router keep their lists for all groups, and nothing recovers from a panic there. The router also hands replies back from those goroutines.

**Why no small fix is safe.** A panic leaves those lists half changed, and `NOT_APPLIED` rests on them as proof: a call that stays in one after its answer could run twice.
To recover only around the handing back would leave that client without any answer, and its loans unpaid. A crash costs time, but no right answer.

**Left to try.** Replace the router or the scheduler as a whole, and answer all their calls with `OUTCOME_UNKNOWN`. Peers would have to see that as a restart.

**Test.** `route.TestAPanicInTheRouterEndsNoProcess`, which is expected to fail.
