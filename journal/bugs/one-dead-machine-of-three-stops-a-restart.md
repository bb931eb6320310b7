# Among three, a restart within 10 s of another machine's death waits for an operator

Status: open

**Found by.** The tester of known issues.

**How it showed.** C was killed, and A and B took a write. Five seconds later B restarted, and nothing was served until `node confirm`.

**Cause.** With two keepers a promise needs one, so a start needs both. B's disk cannot show that C kept nothing later: it might be a snapshot, from before B and C took a write while A was cut off.
A would then have the same disk, and no objection. That is the price of [keepers](../decisions/keepers.md).

**Why no rule can do better.** Take two histories, in both of which A and B take a write *x* while they do not hear C.

1. C has died. B restarts.
2. C was only cut off. A snapshot is taken of B at the moment at which it crashes in 1. A then stays cut off for as long as that restart takes, while B and C meet and acknowledge *y*. C dies, and B starts from the snapshot.

In 2, B and C are a majority with sound disks, so they must take *y*. Afterwards A and B have the same disks, clocks and messages in both histories, so any rule acts alike in both. If it serves in 1, it serves without *y* in 2,
after the restore of a single disk. So it must wait in 1, for C or for the operator. Only a bound on time could part the two, for a restart that is quicker than any election. But that would rest answers on clocks, and leave every slower restart as it is.

**What was considered.** Dropping a keeper sooner than after 10 s narrows the window, but never to nothing. It also leaves a list of one after each ordinary restart, and that keeper's next pause then stops the node.

Nor does a goodbye from C make that free. B would end with A as its only keeper whenever a cluster is stopped in turn. If A then never started again, `node confirm` would no longer do, and its disk would have to be given up.

**Test.** `sim.TestANodeOfThreeRestartsJustAfterAnotherDied`. `TestTwoOfThreeGoOnAfterAPowerLoss` and `TestThreeGoOnAfterAPowerLossThatCostsOneDisk` show the same wait after a power loss.
