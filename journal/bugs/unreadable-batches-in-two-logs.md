# Two logs that lose more than entries' data stop every database that the two nodes share

Status: open

**How it showed.** It is what is left of [rot in two logs](hang14-log-damage-retires-the-node.md). In the simulator, one sector was erased
in each of two nodes' logs. A database whose own entries were sound on all three nodes then took no write.

**Cause.** A batch of the log that has lost a sector, or a bit outside its entries' data, no longer tells whose records it had. Any replica on
the node may have voted or acknowledged there, so all of them are set aside. Two such nodes are two lost disks.
Rot in the very last batch of a node that crashed counts as such damage too, even in an entry's data, since it looks like a torn write.

**What was tried.** Damage that the log can place now costs one replica. For the rest, letting the other replicas go on would let one vote that
has forgotten, so they do not. It would take another format, in which each batch lists the groups of the one before.
A list alone would not do: nearly every batch also has the node's standing and what it has witnessed, and at month end the entries of about fifty groups.

**Test.** `sim.TestLossOfPartsOfTwoLogsStopsNoThirdDatabase`, which is expected to fail.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
