# A new voter could lack entries that another replica had given up

Status: fixed

**How it showed.** Found by reading, and shown in the simulator. C's file was unusable, and C gave up entries that A and B had. D then
took B's place while it was still a few entries short of those. When A went down, C and D were a majority that could never go on,
and only A's disk had the writes.

**Cause.** A learner is promoted when it is nearly level. The proof on which C had let go was about voters that were then replaced.

**Fix.** A learner is promoted only once it has all that the leader or its predecessors may have let anyone give up or skip
(`leader.givenUp`), and nothing more is given up while a change of configuration is pending.

**Test.** `sim.TestNewVoterHasWhatWasGivenUp`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
