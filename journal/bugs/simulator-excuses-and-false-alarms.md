# The simulator excused faults that hid losses, and raised false alarms

Status: fixed

**How it showed.** 185,000 seeds passed over [a stuck majority](loss4-stuck-behind-a-replica-without-a-file.md) and
[entries given up too early](loss5-entries-given-up-too-early.md). Of the 70 that failed, 59 were the simulator's own mistakes.

**Cause.** A group that had lost a disk beside a damaged file was asked for no progress, and nor was one that had ever been hurt
while a node was sick. Faults were repaired within seconds, so no follower ever skipped. It did not know that a learner that has
panicked may still be promoted, that a staged file can be the last copy beside a new log, or that a replica whose hot file was
deleted reports an older version. Two scripts assumed luck: that the log has room during fast growth, and that one particular
file had kept its entries.

**Fix.** Any group must go on while a majority of its voters and one sound file are left (`sim/majority.go`). One seed in twenty has
three faults outlast its storm: a replica without a file, a second one away, and the third sick or wiped. The three false alarms
and the two scripts are mended.

**Test.** `sim.TestSeeds` requires the new events. With either of the two bugs put back, 7 and 3 of the first 4,000 seeds failed.

**Cost.** Every seed plays differently. When a disk is lost beside one replica without a file, the audit asks only for what salvage can
make of one disk: a write that takes one disk's file and another's log is checked through the group, which must go on with it. A rescued
group that has put replicas on nodes that were named as lost has to go on only while it has a sound majority without them.

**Since then.** The simulator's operator ends a wait for the sick node only if more has happened than that one machine is sick: the waiting
node had lost touch with another when it went down, or the only other one has gone on with the sick one since. Some runs restart a node
beside a dead one to try that. Two more false alarms are gone: a sole copy that rots while it is being founded, and a removed directory
that a power loss brings back without its hot file. One is left, in seed 902097: with one replica to a group, the simulator restores a node's
old disk after both other nodes have lost theirs. No disk is left that could tell, which is the
[known limit](restored-volume-looks-like-a-restart.md) of a cluster whose nodes are all restored.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
