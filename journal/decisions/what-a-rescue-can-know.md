# A rescue keeps whatever a remaining disk or the backup knows

**Problem.** [A rescue](rescue.md) gave up three things that had outlived the lost nodes. Each node forgot a deletion after 4,096 more, so a stale copy brought
the database back. A rescued `_root` ran migrations that had been withdrawn, and on databases that were held, although the shards' copies said so. And it went on
from a replica that had been away for an hour while the bucket had that hour's writes, revocations and deletions.

**Rule.** Every remaining record is a source, none is dropped for its age, and a source that is silent is waited for unless the operator gives it up.

| What | Now | Test |
|---|---|---|
| Deletions | The file `deletions` is no longer a ring. Its slots are unchanged, so earlier builds read it | `simulation.TestADeletionIsRememberedHoweverManyFollowIt` |
| Holds, withdrawals, corrections | The catalog counts its changes. The shards' copies and the backup carry the count and all that is forbidden. A rescued root has a mark, and its catalog is not read until it has taken the highest | `migrate.TestARescuedRootTakesBackWhatTheDirectoryKnowsToBeForbidden` |
| Writes, size limits, deletions and revocations in the bucket | The successor is made from the backup if its last entry is later than the copy's, by Raft's order. A database that is marked as ended is not rescued | `backup.TestARescueKeepsWhatOnlyTheBackupKnows` |
| A bucket that does not answer | Refused, until `--without-backup` | `backup.TestARescueGoesOnWithoutASilentBackupOnlyIfTold` |

## Options that lost

These were weighed on paper.

- **Stop all migrations after a rescue of `_root`, until an operator confirms them.** That alone covers what only lost disks knew. But every rescue of two nodes
  in three would leave new databases without their schema, and scripts that follow the guide would break.
- **Forget a deletion once no node has a copy.** It bounds the file, but a disk that is restored from a snapshot brings back a copy of any age. Keeping all costs 32 MB
  for a million deletions, which a start and a rescue each read once. Memory holds the latest 4,096, as before.
- **Keep holds in the topology**, which every node has on disk. That adds up to 64 KB to a document that all nodes pass around, and a second write to each hold.
  A hold is already answered only once its shard has it, and a withdrawal once all have.
- **Read the shards inside the rescue of `_root`.** They may have no majority until after it.
- **Join all holds that any copy has.** It needs no count, but brings back holds that were released.

## What remains

- **A change that reached no remaining disk and not the bucket.** The survivors are then byte for byte what they would be had it never been made, and in that
  history the rescue has to work. In up to five nodes all hold `_root`, so its furthest survivor has all that any node knows.
- **A database with no copy on any node is not rescued.** Deleting it, and undeleting it with `--at` its last bookmark, gets it from the bucket, with new tokens.
- **An archive in `conflict` is not read**, since it has another history. Damaged objects count as never saved.
- **A mark in the bucket does not say why a database ended.** If a rescue replaced it, and both the directory's record of that and the successor were lost before
  it was first saved, the next rescue takes it for deleted. Its copies are set aside, and `db undelete` brings it back.

Since then, [a mark says why a database has ended](../bugs/rescue-deletes-a-live-namesake.md), and [one that only the backup has is rescued](../bugs/rescue-of-a-lost-cell-ignores-the-backup.md).
