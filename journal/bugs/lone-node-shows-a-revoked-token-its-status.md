# A lone restored node shows a revoked token its status

Status: open

**Found by.** It is what is left of `lone-restored-node-takes-a-revoked-admin-token`, [whose way to tenants' data is closed](cut-off-pair-takes-writes-from-a-revoked-token.md).

**How it shows.** A node is restored from before a revocation, and started out of touch. A revoked token from `flotilla token --admin` gets `status` and `/metrics`, which name databases and nodes.

**Cause.** The node cannot know of the revocation.

**Left to try.** Ask for proof of the secret there too. We did not, since `status` and monitoring would then fail just when a majority is lost.

**Test.** `security.TestALoneRestoredNodeServesARevokedTokenNothing`.
