# A removed machine took its name back from the node that had been given it

Status: fixed

**Found by.** A tester of the fixes to the control plane.

**How it showed.** `n4` was removed, and another machine joined as `n4`. While that one was down, the old one started. It became a member and had its replicas
replaced, and the rightful `n4` then exited as its namesake. A removed node is to exit, and delete nothing. No write was lost.

**Cause.** A node took itself for removed only while the topology said so of its name.

**Fix.** It does too if the name's entry has joined at another time than its own (`members/follow.go`). It does not record that topology, so every start finds the same.

**Test.** `simulation.TestARemovedMachineDoesNotTakeItsNameBack`.

**Cost.** None known.
