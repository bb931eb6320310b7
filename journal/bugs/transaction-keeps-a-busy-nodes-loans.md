# An open transaction keeps most of what a busy node lends

Status: fixed

**Found by.** A tester of the fix for [the parked transaction](parked-transaction-keeps-reads-out.md).

**How it showed.** On a node of 3 GiB, 1,500 databases wrote so much that it lent under 300 MiB, and one kept a transaction of 235 MB open. A neighbour had 24 of
49 reads of 30 MB refused, for up to 18 s at a time. Beside a transaction of 2 MB none was.

**Cause.** Only a transaction that was parked on over 256 MiB gave way to refused loans. A smaller one can have nearly all that a busy node lends, for as long as it likes.

**Fix.** So does one that by itself leaves under 128 MiB of what the node lends at the time. It is rolled back once loans have been refused for 30 s in all,
counting only that time. In the same load that took 97 s, in which 20 reads were refused.

**Test.** `database.TestATransactionDoesNotKeepMostOfWhatABusyNodeLends`.

**Cost.** On a busy node, a transaction of over 128 MiB that lasts over 30 s can get `NOT_APPLIED`. [Several smaller ones](transactions-keep-a-busy-nodes-loans-together.md) could still take all the room together.
