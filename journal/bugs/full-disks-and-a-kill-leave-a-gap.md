# On disks just below their reserve, one kill left a gap in the backup

Status: fixed

**Found by.** A tester who recorded histories.

**How it showed.** Three disks had between half of their reserve and all of it free, where writes that grow no file are taken. The leader was killed, and the history lacked about five seconds, beside a sound bucket. The gap was listed.

**Cause.** A log [holds what is unsaved](backup-gaps-beside-a-sound-bucket.md), but held nothing once its disk counted as full. Those writes were then only in the leader's memory until its next pack.

**Fix.** It holds them for as long as the disk takes any tenant's write (`wal/retention.go`). [A disk that takes none still lets go](exhausted-disks-and-a-kill-leave-a-gap.md).

**Test.** `sim.TestNoGapFromDisksThatFallBelowTheirReserve`.

**Cost.** A full disk gets its log's space back some seconds later, and may refuse writes in place meanwhile.
