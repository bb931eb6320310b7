# A stop on a full disk never ended

Status: fixed

**Found by.** The tester of the core.

**How it showed.** A node of one CPU with 3,600 changed replicas and a full disk still ran 75 s after SIGTERM. With 300 it ended, but with exit code 1 in place of 75.

**Cause.** A failed job was tried again after a second, also in a stop, which ends when no job is due. A pass over all the files took longer than that second.

**Fix.** In a stop a failed job is tried again only if some file has been written since. Files that could not be written give 75.

**Test.** `files.TestAStopOnAFullDiskEnds`.

**Cost.** None seen.
