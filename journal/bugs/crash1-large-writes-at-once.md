# Many large writes at once could kill a node

Status: fixed

**How it showed.** On nodes of 3 GB, 48 databases of 25 MB each updated a column at the same time, and a node was killed
for memory. So was one on which 8 to 16 large databases ran `VACUUM` at once. A call that kills a leader kills the next
one when it is retried.

**Cause.** `pages.Head` bounded the pages that one database has changed and not yet proposed (256 MiB), and nothing
bounded their sum. A call is admitted when it starts, before it has taken anything. `VACUUM` writes straight into the
head, so SQLite's own limit did not apply either. Followers counted the pieces of large writes against no limit.

**Fix.** A plain limit was unsound: eight `VACUUM`s refused each other for nine minutes.

- `pages/account.go` is one account of a twelfth of the node's memory. It is charged, before the memory is taken, for what SQLite
  takes while it writes, and three times for each changed block (head, delta and entries), each beyond the first MiB. The charge
  lasts until the checkpoint, which is hurried when the account is short.
- What does not fit waits, off the statement's clock. The oldest that waits gets the one overdraft, and need not leave room in SQLite's
  pool either. Between its calls a transaction gives it up if it fits the account.
  After 10 s a call gets `NOT_APPLIED`, which is not recorded under its key. System databases are exempt.
- Beyond an eighth of `Limits.Pending`, a follower assembles one unit at a time and leaves the others in the log (`files/assembly.go`).
- What SQLite has freed goes back to the system every 64 MiB, and the Go heap has a ceiling between two settings of its percentage.

With clients that retry, on nodes of one CPU and 3 GiB, every write was done:

| Nodes | Databases | Largest peak, MiB |
|---|---|---|
| 3 | 48 of 25 MB, `UPDATE` | 1,142 |
| 1 | 16 of 100 MB, `VACUUM` | 1,201 |
| 1 | 8 of 190 MB, `VACUUM` | 1,301 |
| 3 | 9 of 190 MB, `VACUUM` | 1,421 |
| 1 | 8 of 190 MB, `UPDATE` | 1,884 |
| 1 | 1,000 of 2 MB, `UPDATE` | 1,687; 2,751 if SQLite's first 4 MiB are not charged |

**Test.** `pages.TestALargeWriteIsChargedUntilItsCheckpoint`, `pages.TestTheOldestWriteThatWaitsGoesOn`,
`pages.TestLargeWritesAtOnceAllEndWithinTheAccount`, `database.TestLargeWritesAtOnceTakeTurns`,
`database.TestAWriteThatWaitedInVainIsNotRecorded`, `database.TestAWaitForMemoryHoldsUpNobodyElseAndIsOffTheClock`,
`database.TestAnOpenTransactionThatFitsTheAccountDoesNotKeepTheOverdraft`,
`files.TestUnfinishedUnitsAreBoundedAndAllEnd` and `sim.TestCallsTogetherStayWithinTheNodesMemory`.

**Cost.** A write of over 1 MiB can wait 10 s behind larger ones, and its database's other calls wait with it. While one waits,
checkpoints do not give way to clients. A transaction that is too large for the account, and stays open, leaves the others only the account, so
writes too large for that are refused until it ends. The thousand at once also overloaded the CPU, so that two fifths of another
database's small writes were refused for a minute. Month end at 4,000/s on three nodes refused nothing; 15,000/s was not measured.

**What this left.** [The shares did not add up](shares-of-memory-exceed-the-node.md), and [a transaction could keep the overdraft](open-transaction-keeps-large-writes-out.md).

**Found by.** The search for bugs in 31ebb87.
