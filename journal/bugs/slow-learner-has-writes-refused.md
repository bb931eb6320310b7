# A replica that is being built behind a slow link has its database's writes refused

Status: open

**Found by.** It is what is left of [the slow follower](slow-follower-has-writes-refused.md).

**Cause.** A leader [holds writes back so that a copy can gain on them](hang6-rebuild-outrun-by-writes.md). No rule can both take every write and fill a replica whose link carries less,
and without the wait a move, a drain or a rebuild would never end.

**Left to try.** Build the replica on another node, if there is one.

**Test.** `sim.TestASlowReplicaCostsNoWrites`.
