# One emptied or restored disk had a cut-off pair take a revoked token

Status: fixed

**Found by.** The fixer of access, from a known issue.

**How it showed.** Two of five nodes were [cut off in two steps](cut-off-pair-takes-writes-from-a-revoked-token.md), and the other three revoked a token with 200 and went down. One of those came back
emptied, or restored and still waiting for its keepers. Either way the pair committed that token's writes 15 s later, on real nodes.

**Cause.** A leader was in touch if it had pulled from any half of its cell, whatever had become of those disks.

**Fix.** A node counts towards that half only if it has been in touch since its start, or was so before on this very disk, which its keepers have passed since. An empty file in `tmp/informed` names
the disk's identity. A node that hears all of its cell goes on as before, since nobody there is left to ask.

**What would not do.** To ask only whether the disk has passed: an empty one does, and so does a restored one once it has retired, with its old list of revocations.
To ask what administration asks: a cell that loses power while the root is away would then serve no tenant until its last node is back.

**Test.** `simulation.TestADiskThatForgotARevocationPutsNoLeaderInTouch`, and `TestHalfOfACellThatRestartsWithoutTheRootServesItsTenants` for what must still work.

**Cost.** One more call to each mate that has just started. Without the root, SQL is refused while half of a cell is down, emptied or waiting, and at least one node is silent. A node of 0.1.0 cannot say,
and counts as before; once upgraded, it counts only after it has been in touch.
