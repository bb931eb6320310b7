# A large write that was refused left a follower's disk full

Status: fixed

**Found by.** The tester of large databases.

**How it showed.** An `UPDATE` of 234 MiB was refused for room. The tighter follower kept 127 MiB of staged pages, counted as full, and took no entry of any database.

**Cause.** A full disk admitted no recovery, not even the repair that would cut those pages off.

**Fix.** A repair that frees more than it takes may use the reserve. What it leaves to be cut off counts towards an early fold.

**Test.** `sim.TestARepairThatFreesRoomNeedsNone`.

**Cost.** None seen.
