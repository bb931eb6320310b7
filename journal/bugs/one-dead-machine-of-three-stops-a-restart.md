# Among three, a restart within 10 s of another machine's death waits for an operator

Status: open

**Found by.** The tester of known issues.

**How it showed.** C was killed, and A and B took a write. Five seconds later B restarted, and nothing was served until `node confirm`.

**Cause.** With two keepers a promise needs one, so a start needs both. B's disk cannot show that C kept nothing later: it might be a snapshot, from before B and C took a write while A was cut off.
A would then have the same disk, and no objection. That is the price of [keepers](../decisions/keepers.md).

**What is left to try.** Dropping a keeper sooner than after 10 s narrows the window, but never to nothing. It also leaves a list of one after each ordinary restart, and that keeper's next pause then stops the node.

Nor does a goodbye from C make that free. B would end with A as its only keeper whenever a cluster is stopped in turn. If A then never started again, `node confirm` would no longer do, and its disk would have to be given up.

**Test.** `sim.TestANodeOfThreeRestartsJustAfterAnotherDied`. `TestTwoOfThreeGoOnAfterAPowerLoss` and `TestThreeGoOnAfterAPowerLossThatCostsOneDisk` show the same wait after a power loss.
