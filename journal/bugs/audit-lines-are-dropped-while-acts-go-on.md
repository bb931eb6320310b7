# Behind a stalled reader, acts go on without their audit lines

Status: fixed

**How it showed.** The manual admitted it: once 16 MiB of lines waited for the reader of standard error, those of SQL with an admin token were dropped, and at 32 MiB all. An export could then leave no trace.

**Fix.** An act whose first line has no room gets `NOT_APPLIED`. The second line of an act that has begun is never dropped; their number is bounded by the calls in flight.
Calls with a database's token, and requests that only look, have no line and go on. A revocation is refused like any act, but has the last 16 MiB to itself and its like, and any other node takes it.

**Test.** `api.TestNoActTakesEffectWithoutRoomForItsAuditLine`.
