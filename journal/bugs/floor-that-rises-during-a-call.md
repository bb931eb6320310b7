# A transaction misses a revocation by a rescue that comes during its call

Status: fixed

**Found by.** A tester of the fix for [a good token that commits a revoked one's write](good-token-commits-a-revoked-write.md), from a developer's lead.

**How it showed.** On five nodes, a token sent `BEGIN` and an `INSERT` that took 12 s. Meanwhile a rescue ended a node's wait, and so revoked all tokens.
A new token then sent `COMMIT` on that stream, and the row was committed, in two tries of two. With the rescue after the call, it got `NOT_APPLIED`.

**Cause.** A transaction noted the cut-off after its call had run. A database's own cut-off stands still for a turn, but the floor under it does not.

**Fix.** It notes the cut-off from before its token was checked. A call that itself commits is [still open](running-write-outlasts-a-rescues-revocation.md).

**Test.** `database.TestAFloorThatRisesDuringACallEndsItsTransaction`.

**Cost.** None.
