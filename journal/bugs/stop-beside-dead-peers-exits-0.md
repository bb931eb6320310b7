# A follower whose peers had died exited 0 with files that lacked writes

Status: fixed

**How it showed.** Three nodes took 30 writes, and two were killed at once. The third got SIGTERM, warned that its files might be old, and exited 0.
29 of its 30 files lacked their row. Nothing was lost.

**Cause.** A stop expected nothing of peers that were out of reach before it began. But this node had those writes in its log, and lacked only the
news that they were committed.

**Fix.** A node exits 75 if it has logged a tenant's write for another leader, and has not heard the outcome. Its own proposals do not count, unless
it has [restarted since](restarted-leader-exits-0.md).

**Test.** `sim.TestStopOfAFollowerThatOutlivesItsGroupIsCleanOnlyWithEveryWrite`, `TestStopOfALeaderThatOutlivesItsGroupIsClean`.

**Cost.** The last node of a group exits 75, and not 0, if its leader died within a quarter of a second of a write.

**Found by.** The outside check of the promises.
