# A stop exited 0 beside files that nobody had judged

Status: fixed

**Found by.** The tester of the core, as stop-during-a-copy-exits-0, stop-exits-0-beside-a-replaced-file and stop-exits-0-beside-an-older-file.

**How it showed.** After SIGTERM and exit code 0, `NAME.db` was a sound SQLite file without acknowledged writes. In one case the node was installing
a copy, in one it could not delete the file that a copy had replaced, and in one an older file had been put back while it was down.

**Cause.** A stop judged the replicas that were running, by their logs, and passed over everything else.

**Fix.** Exit code 0 is earned for each file that has a tenant's name at the end.

- A stop waits for a replica that is installing a copy. A file that was of no use when the files were judged, and has its name afterwards, makes it 75.
- So does a directory that is out of use and has not been removed.
- The check that follows a start compares each manifest's header and each file's size with the log, and a stop waits for that check.
  It only raises a suspicion, on which the file is opened as for a call, so there is still one judge of what fits.

A stop does not read the files' pages, so rot in them is still found by use or by the search for it.

**Test.** `sim.TestStopWhileACopyIsInstalledLeavesNoOldFile`, `sim.TestStopBesideAReplacedFileIsNotClean`, `sim.TestStopBesideAFileThatWasPutBackLeavesNoOldFile`.

**Cost.** One small read for each replica after a start, in the background. A stop just after a start waits for those.
