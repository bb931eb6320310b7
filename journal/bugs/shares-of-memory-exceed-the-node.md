# Filling several shares of memory at once kills a node

Status: fixed

**How it showed.** The kernel killed a node of 3 GiB within 50 s of these together: repeated writes of 220 MB to one database, unread
results and unfinished WebSocket messages of three, read-only transactions of four, 220 open transactions of about 3 MiB, and 60 running
batches with results of 30 MB. Four other mixes of over 200 databases peaked at 2.6 to 2.9 GiB. Three databases alone reached 2.3 GiB, and
did not kill it; clients without a token were not tried with them.

**Cause.** Each share was bounded without regard to the others, and they added up to over 5 GiB. The collector did not know of SQLite's heap.

**Fix.** Package `memory` is [one account](../../docs/reference/operations.md#memory). The shares that clients can fill at will borrow from it, and their own
limits are now only ceilings. Pending changes give way to it. All else is measured, and leaves that much less for those two. The collector's limit
goes down as SQLite's heap grows.

| One node, one CPU, held to 3 GiB by the kernel, for 60 s | Peak before, MiB | After |
|---|---|---|
| The mix above | killed | 2,253 |
| Three databases with writes of 220 MB, unread results, sockets, idle and greedy reads and calls of 190,000 statements, and a stranger | 2,546 | 2,158 |
| Much the same on three nodes, with writes of 180 MB | not run | 2,026 |
| 200 databases that rewrite 0.7 MB, a VACUUM, a write of 220 MB, an open transaction of 300 MB, unread results, sockets, idle reads and a stranger | not run | 2,225 |
| 300 running calls with results of 30 MB, 300 open transactions and a write of 220 MB | not run | 2,075 |

Alone, on three nodes, an `INSERT`, `UPDATE`, `VACUUM`, export and import of 250 MB, a body of 32 MB and a value of 60 MB all succeeded, within 1,529 MiB.
So did a migration of 1 MB in each of 2,000 databases (1,602), and eight `VACUUM`s of 190 MB at once (1,359).
Month end at 9,000/s on three nodes, with small databases, refused nothing in 30 s. A write took 239 and 257 µs of CPU in two runs, against 253 and 253 before.
It was not run at full size, where the account may have checkpoints hurry sooner.

**Test.** `memory.TestTheSharesOfMemoryFitTheNode`, `multiraft.TestTheEnginesSharesFitTheNodeBesideAllThatItLends`,
`database.TestReadsResultsAndTransactionsBorrowFromTheNode`,
`admission.TestBodiesAndSocketsBorrowFromTheNodesOneAccount`, `files.TestPendingChangesMakeRoomBeforeWritesAreRefused`.

**Cost.** Large calls are refused sooner when several kinds come together: a node of 3 GiB lends 640 MiB, and as little as 256 when it is busy.
What is only measured is seen one collection late.

**What was only measured** had just its own limits at first, and those did not fit together: 1.6 GB for connections, and [none that held](large-schemas-kill-a-node.md) for open databases. Both now give way while the account is exhausted.
Connections beyond an eighth of the memory are not accepted then, and those that have kept the node waiting for a second are closed. Open databases are closed down to their twelfth.
To lend each connection its worst case was rejected: 4,096 ordinary WebSockets would have left nothing for large calls. `memory.TestTheSharesThatAreNeverLoweredFitTheNode` adds up what never gives way, for nodes of 3 GiB and more,
and `fastpath.TestConnectionsGiveWayWhileTheNodesMemoryIsExhausted` has the connections. No real node was filled with connections for this.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
