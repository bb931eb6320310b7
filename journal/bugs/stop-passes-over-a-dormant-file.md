# A stop exits 0 if an idle `NAME.db` was overwritten while its node ran

Status: open

**Found by.** The fixer of [touched manifests](touched-manifest-hides-an-older-file.md), from the code.

**How it shows.** In the simulator. An older file is copied over that of a dormant replica, under a running node. The stop is clean, and the file lacks a write. No client is served from it, and the next start finds it.

**Cause.** A stop checks only the replicas that are loaded. Memory does not hold a dormant one's path.

**Left to try.** Walk the replicas' folders at a stop, and load those that lack their mark. That would lengthen every stop by some `stat` calls for each replica, which has not been timed.

**Test.** `sim.TestStopBesideADormantFileThatWasPutBack`, which is expected to fail.
