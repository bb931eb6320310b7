# On disks below their reserve, a kill or heavy writes leave gaps in the backup

Status: open

**Found by.** A tester who recorded histories.

**How it shows.** Three disks have between half of their reserve and all of it free, where writes that grow no file are taken. The leader is killed, and the history lacks about five seconds, beside a sound bucket. The gap is listed, and the database lacks nothing.
With 60 rewrites of 100 KB a second it takes no kill: gaps of 23 to 46 s covered nearly all of 75 s, in 3 of 3 runs. 0.1.0 had gaps of 90 s there.

**Cause.** A log [holds what is unsaved](backup-gaps-beside-a-sound-bucket.md), but holds nothing once its disk counts as full (`wal/retention.go`). Those writes are then only in the leader's memory until its next pack, and the spool takes no large pack on such a disk.

**What was tried.** Holding for as long as the disk takes any write (dcb3fa9a). That left no gap in twelve kills with rows of 20 KB. But with rows of 300 KB and the default log, the held log took the rest of the room and did not give it back.
A tester had every such write refused for 28 s and more, with no fault, and a kill still left a gap. It was taken back.

**Left to try.** Hold only within the files that the log has already, and have the saver upload at once on a full disk.

**Test.** `sim.TestNoGapFromDisksThatFallBelowTheirReserve`, which is expected to fail.
