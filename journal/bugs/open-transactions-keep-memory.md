# Many open transactions could kill a node

Status: fixed

**How it showed.** 1,200 databases each left a transaction open that had written 600 KB, on a connection with some large compiled
statements. The kernel killed a node of 3 GiB within 50 s. The read-only transactions of three databases held 1.3 GiB in the same way, in the
names of savepoints.

**Cause.** A connection's first 4 MiB come from no pool, and the books of open databases skip one that is in a transaction.

**Fix.** What a transaction keeps of those 4 MiB between two calls is counted, beyond 512 KiB on the writer and 1 MiB on a snapshot
(`database/debts.go`). All together may have a sixth of the node's memory, and one database's snapshots a quarter of that. The call that
would keep more is undone, and gets `NOT_APPLIED`. The 1,200 then peaked at 1,051 MiB.

**Test.** `database.TestTransactionsThatWaitForTheirClientsAreBoundedTogether`.

**Cost.** A node of 3 GiB keeps about 145 transactions of 4 MiB or more open at once, or 1,000 of 1 MiB. Smaller ones than 512 KiB, with
their schema and statements, are never refused for this.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
