# A second rescue of the root that was cut short was never recorded

Status: fixed

**Found by.** A tester of the fixes of the control plane.

**How it showed.** The root was rescued on a node that could not reach the other survivor, and was then lost too. The rescue from that other replica was
cut short. Its repeat said "needs no rescue", but the topology had neither counted it nor given up the lost node's disk.

**Cause.** An [unfinished rescue of the root](interrupted-rescue-of-the-root.md) was told by a count that is higher than the recorded one. Both rescues were
the first for their replicas.

**Fix.** The topology also records which replica was kept, and any difference counts (`rescue/rescue.go`).

**Test.** `simulation.TestARescueOfTheRootIsRecordedThoughItsCountIsNotNew`.

**Cost.** One more field in the topology.
