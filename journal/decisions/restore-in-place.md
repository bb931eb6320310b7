# A restore in place is one write

The leader rebuilds the earlier state in a temporary file while the database goes on serving. It then takes the group's proposer, has the present saved, and commits
the blocks that differ as one delta.

**The problem.** The way back from a wrong `DELETE` was to delete and undelete, which voids the tokens. Undoing a migration was a shell script of 45 lines over exports,
with the applications stopped.

| Option | For | Against |
|---|---|---|
| **One delta** | Raft makes it atomic. Nothing new is replicated, and exports, salvage, rescues and bases cannot meet half a restore | It has the limit of any write, 256 MiB changed, and takes that memory |
| A replicated fence, and then 4 MiB at a time, as first designed | No limit. A prototype on one replica wrote 1,992 blocks of a 52 MB file in 0.3 s | Each reader of a file must know of fences, and so must the archive. A new leader needs the bucket before the database serves again, so an outage of the bucket becomes one of the tenant |
| A successor group, as a rescue makes | No limit | The id changes, and every replica is copied whole |

Firms' databases are at most 200 MB, so the limit does not reach them, and it will rise with that of other writes. Only the first option was built.

**What keeps other calls out** is only in the leader's memory (`Engine.Seize`). If the leader changes, the node that took the request asks the next, which begins again.
A receipt in the database, written by the same delta, tells it whether its predecessor had committed. The receipt also holds the bookmark for `--undo`, and makes a repeat harmless.

**Keys are not rewound.** Otherwise a client's late repeat would apply a call that the operator has just taken back. The present keys are copied into the temporary file, and those that it lacked lose their results.
So a restored file is byte for byte the earlier state only in the tenant's own tables.

**The state before a migration** is a bookmark that the migration writes in its own transaction, taken while it holds the write lock. The ledger's time would not do: it is in seconds, and a busy firm has 200 postings in one.
A database that is migrated as it is created gets no bookmark, since going back would empty it.

`--again`, `--undo`, `--all`, `--dry-run` and `--migrate` are off unless given, since each can discard or rerun something.

## Measured

With a directory in memory as the bucket, on a machine that others were using, once each. Three nodes on two CPUs restored a database that had been emptied and vacuumed, so that every block differed:
20 MB in 0.3 s, and 200 MB in 2.5 s. Five nodes on ten CPUs undid a migration in 4,262 of 6,000 small databases (874 MB in all) in 65 s, where the run was stopped, and recovered all 6,000 in 16 s.

## Details that the manual leaves out

These hold for 0.2.0.

### Choosing a moment

This shows the times that can be restored, and a *bookmark*, which names the present state exactly. It first has the latest writes saved, and gives no bookmark if that takes more than seconds.
A new or rescued database's history begins when its file is first saved.

### Restoring

- A restore is one write, so no failure leaves a mixture. Open transactions end, and calls wait while it is made. Beside [a large one](../../docs/reference/large-work.md#large-writes), they can get `NOT_APPLIED`.
- The writes that it takes back stay in the history, and `--undo` returns to them. So it is refused while they cannot be saved.
- It goes on if the leader changes. If the command is interrupted, run it again: a second restore to the same state changes nothing without `--again`.
- **Ids go back too.** The `AUTOINCREMENT` values and rowids of the rows that are taken back will be given out again, so anything outside the database that has kept one may then point to another row.
- `--dry-run` counts the *batches* of writes that would be taken back, saved or not. One batch may be many transactions.
- Idempotency keys stay spent: the repeat of a call that was taken back gets `IDEMPOTENCY_EXPIRED`. So Flotilla's own tables differ from what they were.
- `--all` or `--only a,b` restores many, as when [undoing a migration](../../docs/guides/migrate.md#undoing-a-bad-migration). With them, `--undo` alone takes back each one's last restore, however old.
