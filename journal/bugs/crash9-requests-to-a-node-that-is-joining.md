# Requests about migrations panicked on a node that was still joining

Status: fixed

**How it showed.** The client saw a broken connection. The process survived.

**Cause.** They used the directory before the node had a list of nodes.

**Fix.** Every such request first checks that the node is a member, and else gets 503.

**Test.** `migrate.TestANodeThatHasNotJoinedRefusesEveryRequest`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
