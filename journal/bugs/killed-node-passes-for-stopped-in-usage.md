# A killed node that then lost its disk left usage unmarked

Status: fixed

**Found by.** The test below, which failed on a busy machine.

**How it showed.** After a kill and a start on an empty disk, reports did not call the day incomplete.

**Cause.** Mates took a node whose port was closed for one that had stopped in good order. The test had passed only when the node was back before they looked.

**Fix.** They go by the goodbye that a stopping node says.

**Test.** `tenants.TestUsageSaysSoTooIfTheDiskIsLost`, which now leaves the node down until they have looked.

**Cost.** None.
