# The simulator took a file of hashes for the last of a replica

Status: fixed

**Found by.** The simulator, in seed 11010838. A developer judged it.

**How it showed.** "proof: c removes db/..., the last of replica 3 of db1". One fault removed that replica's directory without a sync, and another the node's log. After the node had
taken a new identity, a power loss undid part of the first: the directory was back, with 64 bytes of `hashes` and no database. The node deleted it, as it does what a transfer has left.

**Cause.** `checkRemoval` counted any file in a replica's directory as a copy. The fault had destroyed this one, and salvage found nothing on that disk before the node removed anything.

**Fix.** The check (`sim/salvage.go`) passes over `hashes` in a directory that a fault has removed whole, until the node itself removes another file of it. Every other removal is judged as before,
also that of `hashes` which the node has left alone itself. The node is unchanged.

**Test.** `sim.TestOfADirectoryThatReturnsOnlyLoneHashesAreDeleted`, which also shows that the database's file is set aside if it returns, and the seed.
`sim.TestCheckOfRemovalsExcusesNothingElse` has five other removals blamed.

**Cost.** None. No seed that passed plays differently.
