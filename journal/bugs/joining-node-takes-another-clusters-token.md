# A joining node took another cluster's token

Status: fixed

**Found by.** The fixer of access, with a new row in the test below. It was not run on real nodes.

**How it showed.** An admin token of [another cluster with the same secret](token-of-one-cluster-opens-another.md) sent the head of an SQL call to a node without a cluster, and the body once that had one. The call ran.

**Cause.** A blank node cannot know an issuer, and the check after the body left the issuer out.

**Fix.** Both checks are one function.

**Test.** `node.TestEveryRouteRefusesATokenThatHasEndedInAnyWay`.

**Cost.** None known.
