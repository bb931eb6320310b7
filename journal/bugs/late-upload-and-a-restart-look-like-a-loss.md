# A late upload and a restart made a sound archive look damaged

Status: fixed

**Found by.** The tester of the archive.

**How it showed.** Status was `failing`, and a whole recovery exited 3.

**Cause.** A pack that landed after its regrouping left a hole in its run's numbers, and only the process that had regrouped it knew better.

**Fix.** A regrouping notes in the archive how far its run is done. A reader looks there only if it meets a hole.

**Test.** `saver.TestAnUploadThatLandsAfterItsRegroupingAndARestartIsNoLoss`.

**Cost.** Two requests for each regrouping.
