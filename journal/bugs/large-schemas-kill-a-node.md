# Small writes to many databases with a large schema got a node killed for memory

Status: fixed

**Found by.** The tester of overload.

**How it showed.** One CPU, 3 GiB and 1,200 leaders, each with 120 tables and their triggers, which take 3.5 MB when open. At 3,000 inserts a second
about 50 committed, open databases took 1.1 GB against their limit of 256 MiB, and the kernel killed the node within 45 s.

**Cause.** Two things had no bound.

1. Only a database without a call was ever closed, and under overload nearly all have one. The limit on those counted each as 72 KiB.
2. Another opening began every 5 or 10 ms, however many were under way. Each took 20 ms, and was detached after 8, so they piled up, and each held its schema.

**Fix.** A turn ends by closing its connection if open databases are a quarter over their limit, or over it while the node's account is exhausted, and this one has more than an even share.
That also covers a schema that grows while its database is open, as in a migration. Its next turn waits in the line of openings. From there only as many go at once as
a quarter of the limit holds, by the size of the last ones.

A first form left one way round that line: an opening whose calls had all waited too long refused them without connecting, and counted as open. And the account saw SQLite's growth only
at Go's next collection, which was 30 s away. It is now measured again after each 64 MiB.

| Option | |
|---|---|
| Open none while over the limit | Those that are open never run out of calls, so the rest would starve |
| A fixed number of openings at once | Small enough for 4 MiB each, it would slow a failover on a slow disk, where hundreds of small ones wait for reads |
| Charge the schema to the node's loans | A posting would then be refused for a neighbour's report |

With the same load the node now peaks at 1,157 MiB in 90 s, and commits 110 to 410 inserts a second. That is one run.

**Tests.** `database.TestDatabasesWhoseCallsAreUnansweredStayWithinTheirMemory` and `scheduler.TestNoMoreDatabasesAreOpenedAtOnceThanFit`.

**Cost.** A few comparisons for each turn. A node whose busy databases do not fit opens the surplus ones for each turn, and is as slow as that.
