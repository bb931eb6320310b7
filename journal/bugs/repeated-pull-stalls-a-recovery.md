# A repeated pull could stall a replica's recovery for good

Status: fixed

**Found by.** The simulator, with seed 11021684.

**How it showed.** "progress: db3 is not repaired or moved". Every node was well, and a new replica asked for the second piece of its file again and again,
and threw each answer away. The database stayed at risk on two replicas. Nothing was lost. It has not been seen outside the simulator: the engine allows for
a network that repeats frames, but the real transport delivers each at most once.

**Cause.** The first pull came twice while the leader awaited its quorum, so it pinned two files under one id, of entries 31 and 32. The receiver began with that of 32,
and the sender answered all later pulls from that of 31. The receiver rightly took none of those pieces, but treated them as lost: it kept its copy and resumed
under the same id, which also kept the sender's transfer alive.

**Fix.** A piece that has the awaited id and offset, but is of another file, ends the recovery. The next offer begins one with a new id.

**Test.** `catchup.TestARepeatedPullThatPinsTwoFilesDoesNotStallARecovery`.

**Cost.** Such a copy starts again from its first byte. No format changes.
