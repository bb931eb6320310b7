# A very large open transaction keeps other databases' large writes out

Status: fixed

**How it showed.** On a node of 3 GiB, one database inserted 300 MB in a transaction, and kept that open with a `SELECT 1` each second. For
as long as it did, two others that wrote 70 MB got `NOT_APPLIED` at every attempt, and a third's writes of 2 MB waited 10 s behind those.
Small writes went on.

**Cause.** One write at a time may exceed [the node's account](crash1-large-writes-at-once.md), and a transaction that is too large for the
account keeps that place until it ends. Nothing limits the life of one that is not idle. Without the account, such writes killed the node.

**Fix.** Between its calls such a transaction is parked on what the node can lend, and gives the place to the next. It queues for it again, with
its age, when it grows. One can be parked, and two trade places. If there is no room, the transaction in the way, or the younger of two, is rolled
back once others have waited for it for 30 s in all. With two transactions of 300 MB kept open, one was rolled back, and others' writes of 70 and 2 MB
then went on.

**Test.** `database.TestAnOpenTransactionDoesNotKeepOthersLargeWritesOut`, `database.TestOfTwoTransactionsThatKeepOthersOutTheYoungerEnds`.

**Cost.** A very large transaction may wait for another database's write, and after 10 s of that gets `NOT_APPLIED`. On a node that has lent all that it
can, it may be rolled back. A client that opens such transactions again and again still delays others' large writes, by 30 s each time.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
