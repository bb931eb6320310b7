# A whole cell that restarted without the root refused sign-ups

Status: fixed

**Found by.** The tester of the fixes to access, which had caused it.

**How it showed.** With the root's cell down, all five of another cell restarted, and gave 503 to tokens for provision and metrics.

**Cause.** Only nodes that had been in touch since their start could [vouch for each other](cut-off-pair-takes-writes-from-a-revoked-token.md), and there were none.

**Fix.** Outside the root's cell, a node that has pulled from every member of its cell is in touch.

**Test.** `security.TestAWholeCellThatRestartsWithoutTheRootTakesIssuedTokens`.

**Cost.** If every node of the cell that recorded a revocation, which is most of them, goes back to an older disk while the root is away, the cell takes that token until it hears of it again.
A cell that restarts with one node missing still refuses.
