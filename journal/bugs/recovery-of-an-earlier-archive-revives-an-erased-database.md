# A recovery of an earlier archive brought back a database that had been erased since

Status: fixed

**Found by.** The fixer of backup, while going through all that a recovery must not undo.

**How it showed.** An archive was replaced, and a database erased. A recovery from the first archive made it again.

**Cause.** Later archives were read for revocations and withdrawals, but not for erasures.

**Fix.** It leaves out what the same cluster has marked there. What a successor has erased is named and loses its tokens, and the recovery exits 3, since that may have been a trial. A successor's suspensions are taken too, as the tester of these fixes found that they must be. The earlier archive still has the data, as `db erase` says, and a mark expires a day after the retention.

A repeated recovery no longer makes again what its own cluster has erased.

**Test.** `TestARecoveryOfAnEarlierArchiveLeavesOutWhatWasErasedSince` in `test/backup`.

**Cost.** One listing for each later archive.
