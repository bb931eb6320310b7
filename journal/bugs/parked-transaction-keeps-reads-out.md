# A parked transaction keeps other databases' large reads out

Status: fixed

**Found by.** A tester of the fix for [the transaction that kept large writes out](open-transaction-keeps-large-writes-out.md).

**How it showed.** On a node of 3 GiB, one database kept a transaction of 490 MB open, and left four results unread. Once another's large write had parked
that transaction, all 66 of the other's reads that needed 60 MB or more got `NOT_APPLIED`, for as long as it was tried. Alone they all succeeded.

**Cause.** A parked transaction has most of what the node can lend. It was rolled back only for a write that waited, and a read is refused without waiting.

**Fix.** For a transaction that is parked on more than all other writes may have, a refused loan counts as 10 s of waiting. After 30 s in all it is rolled back.

**Test.** `database.TestAParkedTransactionDoesNotKeepOthersReadsOut`.

**Cost.** Such a transaction is also rolled back for loans that would have been refused without it. A client that opens them again and again still delays
others' large reads, by 30 s each time.
