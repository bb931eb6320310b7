# With one node dead, a disk that had no free block makes restarted nodes wait

Status: fixed

**Found by.** A developer, while checking the documents against the promises. It is what is left of [the same with a full log](full-log-leaves-no-witness.md).

**How it showed.** In the simulator, another program took every block of B's disk. A minute later all three nodes lost power, and C stayed away. A and B were a majority,
but both waited for C or for `flotilla node confirm`. One dead machine is promised to need no operator, and a restart to work on a full disk. Nothing was lost.

**Cause.** A log that is down to its last two files keeps them for starts and elections, and so records neither its own standing nor its peers'. Nobody can then tell a
copy of B's disk from the latest, and B cannot vouch for A's.

**What was tried first.** Nothing was built. To go on without a witness is to [believe an old disk](loss1-old-disk-votes-without-a-witness.md), and beats would use up the
room that a restart needs.

**Fix.** With [keepers](../decisions/keepers.md) a node that has promised nothing has nothing to record, so a full disk is as good a keeper at a start as any. Among three nodes this
history waits, like any power loss that one machine does not survive.

**Test.** `sim.TestFullDiskAndOneDeadMachine`, `sim.TestKeepersFullDiskAndOneDeadMachine`.
