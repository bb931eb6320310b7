# After a reboot, restarts kept the backup from saving, and its last listed time was refused

Status: fixed

**Found by.** It was a known issue, and the tester of the archive showed both on real nodes.

**How it showed.** Crashes every 22 s left a write unsaved for 88 s. A fork at the end of a listed range was refused during the watch.

**Cause.** The watch counted in memory. And a history had to go on past a time, not only up to it.

**Fix.** The watch keeps its progress beside the boot's id, and a history answers for the time of its last change.

**Test.** `TestAWatchGoesOnAfterARestart` in `test/backup`, which forks that time too.

**Cost.** None.
