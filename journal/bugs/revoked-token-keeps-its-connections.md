# A revoked token keeps its connections with OPTIONS *

Status: fixed

**Found by.** A tester of the fix for [connections that kill a node](connections-with-a-token-kill-a-node.md).

**How it showed.** A token made a call on all but one of a node's connections, and was revoked. Each then sent `OPTIONS *` with no token, and got 200. A newcomer
got no answer in 15 s. With `GET /healthz` in its place, they made way.

**Cause.** A connection loses its trust with a request that has no good token. But `net/http` answered that one by itself, and started the idle time again.

**Fix.** It goes to the handler like any other.

**Test.** `api.TestNoRequestKeepsItsConnectionsTrustUnchecked`.

**Cost.** `OPTIONS *` gets 400, and its connection is closed.
