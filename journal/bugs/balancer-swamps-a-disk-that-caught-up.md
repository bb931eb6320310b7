# Among slow disks, the balancer swamps the one that has just caught up

Status: fixed

**Found by.** A tester of the fix for [slow disks](hang5-slow-disk-stops-all-writes.md).

**How it showed.** At month end on disks of 500 operations a second, one node was handed 20 leaders or more within seconds, and fell silent.
One run had 223 elections, and another 3. [The measurements](slow-disks-still-bring-elections.md#measurements) have the rest.

**Cause.** That node had caught up with its checkpoints, so it took all its own writes while its peers refused most of theirs. It looked
well, and each new leader starts cold.

**Fix.** A node reports whether its syncs labour, and whether it has been behind in the last minutes. While a cell mate's disk is slow, is
behind or has lately been, the balancer gives such a node no leaders (`cluster/survey/report.go`). Sparing every node whose syncs take
30 ms would never level a cell whose disks always do.

**Test.** `survey.TestAStrainedNodeIsGivenNoLeadersWhileAMateIsSwamped`, `sim.TestTheBalancerIsToldOfADiskThatIsNoBetterOff`,
`load.TestStrainOutlastsALullButAHitchIsSoonForgotten`, `sim.TestANodeRemembersForAWhileThatItsDiskWasBehind`.

**Cost.** After an overload, leaders [stay uneven for up to 160 s](slow-disks-still-bring-elections.md). Where syncs always take 30 ms,
the balancer does not relieve one disk that is slower still. A node's report has two more fields.
