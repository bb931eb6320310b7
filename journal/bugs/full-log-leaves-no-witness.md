# A node whose log was full at a power loss waited for a dead one

Status: fixed

**Found by.** The simulator, in seed 8037620, one of 50,000.

**How it showed.** A's log had been full for a second when all three nodes lost power. C stayed away. A and B were a majority, but A waited for C
or for `flotilla node confirm`, though one dead machine is promised to need no operator. Nothing was lost.

**Cause.** A node with a full log stopped moving its standing, to spare the log. No peer could then tell a copy of its disk from the latest, so it wrote
down that it had no witness, and the wait was right. But it was not right to stop: the log went on taking the peers' standings all the same.

**Fix.** A full log takes the node's own beats too (`multiraft/start.go`). The rule for a start and the simulator are unchanged. A log that is down to
its last two files on a full disk still takes neither, and such a node [still waits](full-disk-leaves-no-witness.md).

**Test.** `sim.TestFullLogAndOneDeadMachineNeedNoOperator`, and the seed. `sim.TestOldDiskWithAFullLogIsNotBelieved` holds the other side.

**Cost.** A full log grows by one more block, three times a second, until it is freed. If no node can free its log, by checkpoint or by spill, and the
disks have room, those logs now [go on growing](log-that-cannot-be-freed-keeps-growing.md) at that pace. Before, that was so only while some peer's log was not full.
