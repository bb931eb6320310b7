# The loss of a zone during a move stops the databases that are moving

Status: open

**Found by.** The tester of the operator's tools.

**How it showed.** One zone of three was killed during a drain. Eight databases of 300 had no majority until it returned.

**Cause.** A move promotes the newcomer and then demotes the old voter, and four voters in three zones have two in one. The other order leaves two voters, which is no better. Where several replicas move,
the voter to demote is chosen without regard to zones, so one zone can even be a majority for a while.

**What is left to try.** Wait until all newcomers are level, and then swap the whole set in one joint change. Both sets outlast any zone, so the engine need not know of zones.
It takes a new format of configuration, and two majorities wherever one is counted now.

**Test.** `sim.TestAZoneMayFailDuringAMove`.
