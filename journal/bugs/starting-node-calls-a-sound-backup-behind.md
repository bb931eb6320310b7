# A node that has just started can call a sound backup `behind`

Status: open

**Found by.** Three testers, each in passing. [Most such alarms](handover-is-called-behind.md) are mended.

**How it shows.** For some seconds `status` says that databases are "not known to be saved". It takes a node that leads before it has read the archive's key, that has started on an empty disk, or that lacks the last leader's pack, or else a reading of over 15 s.

**Cause.** Until the node has read the chain, it cannot tell a saved database from one that is not.

**Why it stays.** Saying `ok` would hide a backup that is behind on a node that keeps restarting. `unknown` is the graver state, and so would raise the same alarm. Only waiting for the bucket would give the true answer, and `status` must answer while that hangs.

**Test.** `saver.TestANodeOnAnEmptyDiskDoesNotCallASoundBackupBehind`, expected to fail.
