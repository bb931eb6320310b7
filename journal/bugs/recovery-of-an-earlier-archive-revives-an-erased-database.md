# A recovery of an earlier archive brought back a database that had been erased since

Status: fixed

**Found by.** The fixer of backup, while going through all that a recovery must not undo.

**How it showed.** An archive was replaced, and a database erased. A recovery from the first archive made it again.

**Cause.** Later archives were read for revocations and withdrawals, but not for erasures.

**Fix.** It leaves out what the same cluster has marked there. It names, and exits 3 for, what a successor has erased, since that may have been a trial. The earlier archive still has the data, as `db erase` says, and a mark expires a day after the retention.

**Test.** `TestARecoveryOfAnEarlierArchiveLeavesOutWhatWasErasedSince` in `test/backup`.

**Cost.** One listing for each later archive.
