# A kill just after the disks have ceased to take writes can leave a gap in the backup

Status: open

**Found by.** It is what is left of [the gap on full disks](full-disks-and-a-kill-leave-a-gap.md), by the code and in the simulator.

**How it shows.** A database's disks fall below half of their reserve, and its leader dies before it has saved the writes of the last seconds. The history gets a listed gap. The database lacks nothing.

**Cause.** Such a disk frees its log at once, since the rest of the reserve is for the cluster's own databases and for elections.

**Left to try.** Hold until the log cannot grow at all. But every node holds from its start until its saver has read the root, with backup off too, so that would put restarts on full disks at risk. It has not been tried.

**Test.** `sim.TestNoGapFromDisksThatTakeNoWrite`, which is expected to fail.
