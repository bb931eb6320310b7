# A lone restored node shows a revoked token its status

Status: fixed

**Found by.** It is what is left of `lone-restored-node-takes-a-revoked-admin-token`, [whose way to tenants' data is closed](cut-off-pair-takes-writes-from-a-revoked-token.md).

**How it shows.** A node is restored from before a revocation, and started out of touch. A revoked token from `flotilla token --admin` gets `status` and `/metrics`, which name databases and nodes.

**Cause.** The node cannot know of the revocation.

**Why it was left at first.** Its disk and its messages are those of a node that lost power when the copy was taken, and whose mates did not come back. There the token is good, and `status` and `/metrics`
must answer it, since they say for whom the node waits. To ask for proof of the secret would stop monitoring just when a majority is lost. A token from `flotilla token create` is refused in both histories.

**Fix.** That last sentence undoes the argument: the token that we recommend for monitoring is refused there already. So a node that is out of touch asks for proof of the secret, as for `node confirm`, and otherwise answers 503.
One that has seen its peers stop does not ask: it has run since it was in touch, and no revocation of such a token succeeds without it. `flotilla status` goes on without a secret file that it cannot read, since the environment may name the node's own.

**Test.** `api.TestANodeThatIsOutOfTouchShowsItselfOnlyToTheSecret` and `security.TestALoneRestoredNodeServesARevokedTokenNothing`.
