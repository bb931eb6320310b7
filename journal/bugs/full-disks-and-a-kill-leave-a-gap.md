# On disks below their reserve, a kill or heavy writes left gaps in the backup

Status: fixed

**Found by.** A tester who recorded histories.

**How it showed.** Three disks have between half of their reserve and all of it free, where writes that grow no file are taken. The leader is killed, and the history lacks about five seconds, beside a sound bucket.
With 60 rewrites of 100 KB a second it took no kill: gaps of 23 to 46 s covered nearly all of 75 s, in 3 of 3 runs.

**Cause.** Three exceptions to the rule that a log [holds what is unsaved](backup-gaps-beside-a-sound-bucket.md). It held nothing on a full disk. The spool took no pack there. And a log that needed its room was released whether or not the reserve had taken a copy.

**Fix.** A log lets go of a change only once that is saved or in the reserve, on any disk (`saver/letgo.go`).

- On a full disk it holds within the files that it has, makes no spare ones meanwhile, and asks for its room at once. Down to its last two files, it refuses writes as a full log does.
- If the reserve has no room, the node asks the leaders to upload now, and releases what they have saved.
- A pack that the disk does not take goes up from memory, and is regrouped from the archive's copy.
- A leader that cannot save says so, and all is released as before. That is one whose uploads fail, whose store has been silent for 3 s, or that has saved nothing for 10 s.

| Option | Outcome |
|---|---|
| Hold for as long as the disk takes any write (dcb3fa9a) | No gap in twelve kills with rows of 20 KB. With rows of 300 KB, writes were refused for 28 s and more, and a kill still left a gap. By the code, the log grew into the room for writes in place, and then kept those files as spares |
| Save each database from the log, with no pack | Less code, but two uploads for each busy database while writes wait. Not built |
| Let each node give up on a database after 10 s | With a store that hangs, each further database would stop the writes anew. The leader knows once for all of them |
| Count a hung store as away only after 10 s | Built first: one write waited 9.5 s. Reading the key beside a slow upload tells a silent store from a busy one |
| Judge the store only by the upload of packs | Built second: on a crowded machine one write waited 59 s for a hung bucket. By the code, a leader that takes over a full log has no pack to upload, and so never found out. Four more runs did not show it, and `saver/letgo_test.go` has that state |

**Measured** on three disks of 512 MiB, with one client that rewrites 300 KB as fast as it can, and two kills. 8c37632c had gaps, and its slowest write took 0.40 s. This has none, and 0.36 s. Both times are those of the failover.
A bucket that began to hang stopped the writes once, for 2.9 to 4.5 s in eight runs. With 30 databases on five nodes, four of them full and killed in turn, none of 5,484 rewrites of 100 KB failed, and none left a gap.

**Tests.** `test/backup/fulldisk_test.go`, and three on full disks in `sim/backupgap_test.go`.
The models of a killed saver had relied on its last pack finding no spool, and now empty its buffer.

**Cost.** Nothing while the disks have room. On full ones, writes that outrun the bucket are refused, and a bucket that begins to hang can stop them once for some seconds. After a power loss of all nodes, they can wait until the cluster may write to its archive again: 36 s in one run, which left no gap.
Up to 32 MiB of packs wait in memory, and regrouping those reads them back.
