# The file of a creation that failed stays set aside

Status: open

**Found by.** The tester of known issues.

**How it showed.** A volume was restored from a moment at which creations were failing. Their empty files stayed set aside, with a warning, and `set-aside purge` took them for last copies.

**Cause.** A copy that is set aside is purged on a tombstone or a live group's word, and a creation that was abandoned has neither.

**What is left to try.** Record an abandoned creation in the directory, like a deletion.

**Test.** `simulation.TestTheFileOfAFailedCreationIsPurged`.
