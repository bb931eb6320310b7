# Removing a healthy node marked usage as incomplete

Status: fixed

**Found by.** The tester of the fixes to access, which had caused it.

**How it showed.** After `node remove` of a node that was up, every report called the day incomplete.

**Cause.** Mates look every 2 s whether a node is draining, and took one whose drain fell between two looks for dead.

**Fix.** Once the node has saved its counts, the removal gives its mates the topology and has them look.

**Test.** `tenants.TestAnOrderlyRemovalLeavesUsageComplete`.

**Cost.** A removal can take 2 s longer. A mate that is cut off for all of the drain can still mark the day.
