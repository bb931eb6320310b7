# A deletion destroyed what was not saved, and a restart forgot it

Status: fixed

**Found by.** The testers of backup, of the clients' record, and of cells.

**How it showed.** Seven cases:

- `deletion-destroys-unsaved-writes`, `undelete-drops-a-write-that-raced-the-deletion`: the leader died just after a deletion. The undelete was refused, or lacked an acknowledged write.
- `deletion-in-a-handover-saves-nothing`: a new database that was deleted as its leadership moved was never saved.
- `undelete-forgets-a-later-life`: after an outage and a restart, an undelete gave an earlier customer's rows.
- `recovery-revives-a-deleted-database-after-a-restart`, `recover-at-revives-a-deleted-database`: a recovery had a deleted database, with working tokens.
- `recover-at-panics`: an end without a last state crashed the recovering node.

**Cause.** The wait for the backup came before the tombstone, so writes went on meanwhile, and could even follow it in the log. The replicas were then destroyed regardless.
The end waited only in memory, and was dated by its upload.

**Fix.** The leader stops proposing before the tombstone. It then saves the last state with the end, and only then are the replicas destroyed. Otherwise each whose log reaches the tombstone is
set aside, until one has uploaded its file. Each list of a shard first saves the deletions that the shard has recorded since the last. See [the decision](../decisions/lives-of-a-name.md).

**Test.** `multiraft.TestNoWriteFollowsATombstone`; in `test/backup`, `TestWritesThatRaceADeletionOutlastAPowerLoss`, `TestADeletionIsDatedByItsCommitAndOutlastsAPowerLoss`,
`TestAnUndeleteIsNeverShortUnasked` and `TestWholeLives`.

**Cost.** A deletion waits for three more uploads and some listings. Against a bucket on the same machine that was lost in the noise: medians of 43 to 67 ms in three runs, and 46 to 84 ms before.
While the bucket is away, a deletion frees no room until an operator purges its copies.
