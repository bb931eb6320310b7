# A stop exited 0 if an idle `NAME.db` was overwritten while its node ran

Status: fixed

**Found by.** The fixer of [touched manifests](touched-manifest-hides-an-older-file.md), from the code.

**How it showed.** In the simulator. An older file was copied over that of a dormant replica, under a running node. The stop was clean, and the file lacked a write. No client was served from it, and the next start found it.

**Cause.** A stop checked only the replicas that were loaded.

**Fix.** It checks the dormant ones too, by their base records, and loads only those whose file is missing, does not fit the log or lacks its mark (`files/check.go`).

**Test.** `sim.TestStopBesideADormantFileThatWasPutBack`, `TestStopBesideADormantFileThatWasOnlyTouchedIsClean` and `multiraft.TestAStopLoadsOnlyTheDormantFilesThatAreInDoubt`.

**Cost.** A stop opens two files and reads one header for each dormant replica, as a start does. That was not timed. A node has dormant replicas only beyond 16,384.
