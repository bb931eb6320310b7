# The log's spare files kept a full disk from taking any write

Status: fixed

**Found by.** `backup.TestFullDisksAndKillsLeaveNoGap`, while its nodes were stopped at random for up to 0.4 s. It failed 3 of 17 such runs.

**How it showed.** After many updates on full disks, a `DELETE` in another database was refused for two minutes, with no other load.
That database's leader had 15.5 MB free, of a reserve of 33.6. Its log used 3.4 MB, in files of 18 MB.

**Cause.** A full disk takes writes in place down to half its reserve. The log had grown past that while it held entries for the backup.
It then kept up to eight freed files as spares, which only writes use up. So the disk refused all writes for want of the room that the log kept for them.

**Fix.** Once writes in place have less than an eighth of the reserve left, the log keeps only the four spare files that it needs, and deletes the others as it frees them (`raftlog/reclaim.go`).
One that could not even make those four still keeps all that it has.

At first it did so on any full disk. A disk just below the reserve then went in and out of being full, which failed `sim.TestLeadersStayWhileDisksFillTogether`.

**Test.** `raftlog.TestALogOnAFullDiskGivesBackWhatItGrewBy`. The process test then passed 21 of 21 runs with such stops.
