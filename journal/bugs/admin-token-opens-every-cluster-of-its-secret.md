# A token from the secret opens every cluster that has that secret

Status: open

**Found by** the reader of the project's own documents, where the reference admitted it.

**How it shows.** Two clusters share a secret, as one that was recovered from the other's backup does. The holder of a token from `flotilla token --admin`, who does not have the secret, administers both.

**Cause.** That token is made without a cluster, and so names none.

**Why it is not mended.** No code was tried. To bind it, a founded cluster would have to refuse tokens that name no cluster, as it does [after some rescues](revocation-that-no-copy-has-is-undone.md).

| Way | Against it |
|---|---|
| Require `--issuer` once the cluster is founded | Every script that follows the manual makes its token offline, and would stop. The token that has run `cluster init` or `backup recover` must be made before its cluster has a name |
| Bind a token to the first cluster that sees it | The other cluster cannot know that it is second |
| Have the command ask a node for the name | It is meant to work when no node does |

Tokens that a cluster makes are bound to it, so `flotilla token create --scope admin` has no such hole.

**Test.** `auth.TestAnAdminTokenFromTheSecretOpensOneCluster`, expected to fail.
