# Several open transactions kept most of what a busy node lends

Status: fixed

**How it showed.** On a node of 3 GiB, 1,500 databases wrote so much that it lent little, and three kept a transaction of 75 MB open for 110 s. A neighbour had 43 of
82 reads of 30 MB refused, and in another run 64 of 88, for up to 27 s at a time. Beside three transactions of 1 MB none was.

**Cause.** [A transaction gave way](transaction-keeps-a-busy-nodes-loans.md) to refused loans only if it left too little by itself.

**Fix.** It does so if it and the smaller open ones leave under 128 MiB together (`pages/account.go`). So the largest go, and the smallest stay.
In the same load one of the three was rolled back within a minute, and 25 of 80 reads were refused.

**Test.** `database.TestTransactionsDoNotKeepTogetherMostOfWhatABusyNodeLends`.

**Cost.** On a busy node whose open transactions have over 128 MiB together, the larger ones can get `NOT_APPLIED` if they last over 30 s.

**Found by.** A tester of the clients.
