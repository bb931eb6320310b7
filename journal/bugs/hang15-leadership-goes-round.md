# Two voters that were to leave handed the leadership to each other at every tick

Status: fixed

**How it showed.** In the simulator, a database that was being moved took no write although a majority was up.

**Cause.** A leader that is to leave hands over to its best successor. If every voter that was to stay was behind or down,
that was another one that was to leave. No term lasted long enough for the others to catch up.

**Fix.** Such a leader hands over only to a voter that is to stay, unless its file is unusable.

**Test.** `sim.TestVotersThatAreToLeaveDoNotHandOverToEachOther`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
