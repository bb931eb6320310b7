# A node could not restart on a disk with no free block

Status: fixed

**How it showed.** In the simulator, something else took every free block of all disks while writes were on their way.
The nodes were then killed, and could not start again, so nothing could be read. The guarantees say that restarts and
reads work on full disks.

**Cause.** A start writes to the log, and so does an election. The log keeps four files ready, but anything could use them up: tenants' writes
until the disk was next measured, and after that the syncs by which idle nodes witness each other. Entries that have no room for a
checkpoint keep the log from being freed meanwhile.

**Fix.** The first file that the log fails to make counts as a measurement, so tenants' writes are refused at once. With two files left, the
node stops writing while it is idle, or only to see whether its disk hangs. It tells its peers, which no longer count on it to notice an old disk. A follower refuses tenants' entries
that would take more than a quarter of those two.

**Test.** `sim.TestNodesRestartAndReadWithNoFreeBlock`, `sim.TestIdleNodesKeepRoomForARestart`,
`sim.TestCatchingUpLeavesRoomForARestart`, `sim.TestNodeWithNoFreeBlockIsNoWitness`.

**Cost.** One more flag in a frame. While a node is that short, a restart beside a dead machine may need `flotilla node confirm`. What is kept is
finite, by default 8 MiB on a disk of 1 GiB and 128 MiB from 16 GiB on: each start, election and administrative change takes a few blocks of it.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
