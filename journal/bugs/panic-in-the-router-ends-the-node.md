# A panic in a node's scheduler or router ends it

Status: open

**Found by.** It is what was left of [panics in a turn's commit](panic-in-a-commit-ends-the-node.md). No real one is known.

**How it shows.** Only with a planted bug. The node exits with 2, and its databases fail over as after any crash, though a panic in a call should end only that call.

**Cause.** The scheduler and the router keep their lists for all groups, and nothing recovers from a panic there.

**Why no small fix is safe.** A panic leaves those lists half changed, and `NOT_APPLIED` rests on them as proof: a call that stays in one after its answer could run twice.
A crash costs time, but no right answer.

**What was mended.** The router hands replies back to code that is not its own, when no list has the call any more. A panic there now ends only that call, whose client may get no answer.
Before, it ended the process, or where a database's turn caught it, left the calls behind it unanswered. `route.TestAPanicInACallersCodeEndsOnlyItsCall` has that.

**Why the router is not replaced whole.** This is from reading, and was not built. Its lock is held at the panic, and every part of the node calls it, so none of them could be closed in order. Peers would have to see a restart, and the calls that it has given to databases
would go on with bodies that their connections have been told to use again. What is left of that is a restart of the process, which a supervisor already does.

**Test.** `route.TestAPanicInTheRouterEndsNoProcess`, which is expected to fail.
