# A node that was joining took another cluster's token, and dropped the actor

Status: fixed

Also: emptied-node-takes-another-clusters-token, emptied-node-commits-without-an-actor.

**Found by** the tester who records clients' requests.

**How it showed.** While a node started on an empty disk, writes with an admin token of another cluster with the same secret committed. Others' writes reached the feed with no actor, and `v1/execute` asked for `cluster upgrade`.

**Cause.** A node without a cluster passed every issuer, since it had "nothing to serve", and took itself for one of an old version. But the call waited in the router, and ran once the node had joined.

**Fix.** Such a node answers all SQL with `NOT_APPLIED`, in the one function that every call goes through.
A node that was away during a rescue of `_root` had the same gap until it heard of that, by reading. So from cluster version 5 a call carries its token's issuer, and the leader refuses one that has ended.

**Tests.** `api.TestANodeWithoutAClusterLetsNoCallIn` and `route.TestALeaderRefusesATokenWhoseIssuerItKnowsToHaveEnded`.

**Cost.** A call that would have waited out the join must be sent again. `/readyz` fails meanwhile, as it did. A forwarded call has eight more bytes.
