# A restarted replica can wait unseen for a longer log whose node cannot win

Status: fixed

**How it showed.** In the simulator, C restarts and hears that A's log is longer. A stays in touch, but its messages about votes
are dropped. B and C are a sound majority, and elect nobody. C names no node that it waits for, so `flotilla node confirm` does
nothing. It has not been seen with real processes: by reading, that takes four voters, as during a move, and a partial cut.

**Cause.** [A restarted replica votes for no log that is shorter than one it has heard
of](loss3-witness-forgets-the-last-write.md). That counts as a wait only while the longer log's node is away
(`peers.Table.Awaited`).

**Fix.** Once a replica has refused candidates for 5 s, its node names the one with the longer log even if that is in touch. `flotilla node
confirm` then ends the wait. No timer does: that log may have the only copy of an acknowledged write.

**Test.** `sim.TestAMajorityDoesNotWaitUnseenForALongerLog`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
