# A large write waited for a bucket that its node had never reached

Status: fixed

**How it showed.** An `UPDATE` of 80 MB got no answer, and blocked its database's other writes.

**Cause.** A staged write waits while the saver's buffer is half full, and the saver emptied that only once it had the archive's key.

**Fix.** Until then it drops a buffer that is half full. The chain is mended later, from the log or by a new base, as for any change that a full buffer drops.

**Test.** `saver.TestANodeThatHasNeverReachedTheStoreEmptiesItsBuffer`.

**Cost.** Such a node keeps 16 MiB of changes in memory, where it kept 32.

**Found by.** The tester of backup.
