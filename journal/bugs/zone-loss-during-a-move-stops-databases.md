# The loss of a zone during a move stopped the databases that were moving

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** One zone of three was killed during a drain. Eight databases of 300 had no majority until it returned.

**Cause.** A move promoted the newcomer and then demoted the old voter, and four voters in three zones have two in one. The other order leaves two voters, which is no better. Where several replicas moved,
the voter to demote was chosen without regard to zones, so one zone could even be a majority for a while.

**Fix.** At cluster version 3 a move waits until all its newcomers are level, and swaps them in by one of Raft's joint configurations (`multiraft/swap.go`). Both sets outlast any zone, so the engine need not know of zones.
The engine, status, rescues, removals and salvage count both majorities (`membership/swap.go`). Raft takes no other change of configuration meanwhile, so changes of settings wait, and the leader ends the swap at once.

Voters still change one at a time if one has lost its disk, or if one is damaged or 10 s away while not all newcomers are ready: that group needs its next voter more.
At first there was no such wait, and the case still showed: a leader that noticed the voter's death first promoted the newcomer of the same zone.

**Test.** `sim.TestAZoneMayFailDuringAMove`, `sim.TestNoNewcomerIsPromotedAsItsZoneFails`, `sim.TestAChangeOfSettingsWaitsForASwap`, `membership.TestAJointConfigurationNeedsBothMajorities`. Three random seeds in four now run with swaps.

**Cost.** A new format of configuration. No replica of a move counts until all are copied. If the leader is leaving and has an open transaction, a change of settings can wait up to 4 s.
