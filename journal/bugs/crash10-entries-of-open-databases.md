# One migration killed a node that led 2,000 databases

Status: fixed

**How it showed.** A migration wrote 1 MB in each database while one client kept reading. The kernel killed the node at 3 GB.

**Cause.** Each group keeps its last entries in memory for a slow follower, up to 1 MiB, for as long as its database is open. Nothing
added those up, or gave them back after a checkpoint.

**Fix.** The log counts them for the whole node. Above a 48th of the memory, a group keeps none once it has more than 16 KiB. One whose file has had
every entry for four seconds keeps none either, even if it is being read. The same migration then peaked at 1,653 MB, in one run.

**Test.** `sim.TestEntriesInMemoryAreBoundedAndGivenBack`.

**Cost.** While the share is used up, a follower that is a little behind catches up from the leader's disk. A new gauge, `flotilla_kept_bytes`.

**Found by.** The search for bugs in 31ebb87.
