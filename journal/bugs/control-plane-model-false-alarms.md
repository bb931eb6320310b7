# Two seeds of the control plane's simulation failed through its model

Status: fixed

**How it showed.** Seed 70186 left a replica of a deleted database in 2 runs of 10. Seed 70381 failed in 2 of about 180: once
for want of a third replica, and once with a replica left over.

**Cause.** In 70186 a cell split during a cut. The model told a node of a peer's return only within its cell, while the
engine also watches every node that its replicas name. In 70381 the fault took all five replicas of the root, after which the
rescue rightly refuses, and repair was expected all the same.

**Fix.** The model watches as the engine does. Repair is expected whenever a replica of the root is left. The replica that
was once left over in 70381 belonged to a database that the directory did not list. It has not shown again, and its cause is
not established.

**Test.** `simulation.TestFaultsWhileTheClusterChanges` with `-seed 70186 -seeds 1`, which passed 40 runs of 40.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
