# A clone could erase from its original's archive, lock it, and revive its tokens

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Three cases, each with a cluster that was started from snapshots and said `conflict`:

- `clones-erasure-empties-the-real-archive`: after `db erase` there, a recovery of the real cluster exited 0 without that database.
- `clones-rekey-locks-the-real-archive`: after `backup rekey` there, the real secret no longer opened it.
- `later-archive-of-a-rollback-revives-a-token`: after `backup start` there, a recovery of the real archive accepted a revoked token, and refused the good one.

**Cause.** A conflict stopped only the savers. And a later archive with the same groups passed for the same cluster's, so its settings were taken whole.

**Fix.** In conflict, nothing but a mark of a revocation is written to the archive. Each later archive is marked as parted from it.
What such a cluster does counts only if nobody has saved to the old archive since, which tells a rollback from a clone. Whatever the marks say, no later archive lowers an epoch or brings back an older suspension.
A clone that has not yet noticed the conflict cannot be told from its original.

The first fix forgot the conflict at a `backup stop` (`clone-that-stops-first-passes-for-its-original`), distrusted a rolled-back cluster too (`rolled-back-clusters-deletion-ends-no-token`),
and went by the store's times, which a copy resets (`copied-archive-revives-a-token`). The tester of that fix found all three.
The clone of an idle cluster looks like a rollback (`clone-of-an-idle-cluster-passes-for-a-rollback`), so a parted archive can end tokens, but its own open nothing.
That case still shows the real tokens ended, which the recovery says: the bucket is the same in both stories.

**Tests.** `backup.TestOnlyALaterPackVoidsTheMarkOfAClusterThatLeftInConflict`, and `TestACloneChangesNothingInItsOriginalsArchive` and `TestARollbackThatNobodyNoticedRevivesNoToken` in `test/backup`.

**Cost.** An erasure and a change of key first ask all nodes for the status.
