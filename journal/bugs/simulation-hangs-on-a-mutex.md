# The simulation of the control plane hung now and then

Status: fixed

**Found by.** CI.

**How it showed.** `simulation.TestADrainedNodeWithASlowDiskCanFinishItsRequests` stood still for 15 minutes.

**Cause.** Two goroutines saved a node's record at once. One waited for the simulated disk, and the other for a mutex, which keeps the simulated clock from moving.

**Fix.** They take turns by a channel.

**Test.** That one, unchanged.
