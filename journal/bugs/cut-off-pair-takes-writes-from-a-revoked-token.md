# Nodes behind a cut took revoked tokens

Status: fixed

**Found by.** The tester of access. The last two cases were known issues.

**How it showed.** Three cases:

- `cut-off-pair-takes-writes-from-a-revoked-token`: two of five, cut off in two steps, committed its writes 30 s after the revocation had answered 200.
- `cut-off-cell-takes-a-revoked-admin-token`: a cell with two restored disks gave it a new admin token.
- `lone-restored-node-takes-a-revoked-admin-token`: it confirmed the node, rescued its databases, and exported them.

**Cause.** SQL never asked how old the node's list was. Outside the root's cell, nodes vouched for each other that had all just started. And the way into a cluster without a majority took a bearer token.

**Fix.** A leader takes tokens only for 7 s after it last reached all of its cell, pulled from half of it, or read the root. A node vouches for administration only once it has read the root or
pulled from half of its cell that vouch. Out of touch, `node confirm` and `db rescue` need the request's deadline signed with the secret. See [the decision](../decisions/judging-tokens.md).

**Test.** `security.TestALeaderThatIsOutOfTouchTakesNoToken`, `TestACellThatMayHaveForgottenARevocationTakesNoIssuedToken`; `api.TestANodeThatIsOutOfTouchAsksForProofOfTheSecret`.

**Cost.** In a secure cluster, two nodes that are left of five stop serving unless they reach the root. A cell that mostly restarts at once while the root is away refuses administration to issued tokens; its tenants go on.
While a mate is down, a node asks its cell every 2 s. Two commands need a flag.
