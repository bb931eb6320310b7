# A clone could erase from its original's archive, lock it, and revive its tokens

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Three cases, each with a cluster that was started from snapshots and said `conflict`:

- `clones-erasure-empties-the-real-archive`: after `db erase` there, a recovery of the real cluster exited 0 without that database.
- `clones-rekey-locks-the-real-archive`: after `backup rekey` there, the real secret no longer opened it.
- `later-archive-of-a-rollback-revives-a-token`: after `backup start` there, a recovery of the real archive accepted a revoked token, and refused the good one.

**Cause.** A conflict stopped only the savers. And a later archive with the same groups passed for the same cluster's, so its settings were taken whole.

**Fix.** In conflict, nothing but a mark of a revocation is written to the archive. The next archive is marked as parted, and a recovery treats it like another cluster's.
Such a cluster's revocations count only if nobody has saved to the old archive since. Whatever the marks say, no later archive lowers an epoch or brings back an older suspension.
A clone that has not yet noticed the conflict cannot be told from its original.

**Tests.** `TestACloneChangesNothingInItsOriginalsArchive` and `TestARollbackThatNobodyNoticedRevivesNoToken` in `test/backup`.

**Cost.** An erasure and a change of key first ask all nodes for the status.
