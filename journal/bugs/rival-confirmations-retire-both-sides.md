# After confirmations in two histories, both sides set their replicas aside

Status: fixed

**Found by.** A developer's test of rescues after a fork.

**How it showed.** A and B were confirmed several times. B was then restored, and confirmed beside C. When A returned, A and C each failed the other's marks and retired, so that nothing had a majority.

**Cause.** The side that serves stood its ground only against a mark from no later a position than its own.

**Fix.** It also does if the starting disk lacks a mark that it has followed, which shows as well that the two have parted.

**Test.** `sim.TestDiskThatFailsAMarkSetsItsReplicasAside`.

**Cost.** None.
