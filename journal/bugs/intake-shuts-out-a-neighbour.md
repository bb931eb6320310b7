# One tenant's large rows had its neighbours' refused

Status: fixed

**Found by.** The tester of [the intake of large bodies](burst-of-uploads-stops-every-database.md), before any release had it.

**How it showed.** One tenant wrote rows of 4 MiB over 40 WebSockets, and all 40 of a neighbour's writes of 300 KiB were refused, some after 15 s. Forty plain calls that waited for that tenant's own lock had 17 of 40 refused.

**Cause.** Messages and steps of transactions went before all other bodies, of any database. A short line refused everybody while one database's burst was still in it. And bodies that waited for a lock could take all the room.

**Fix.** Databases take turns by bytes, and a step goes first only within its own. A body is judged by what would go before it, and not by the whole line. The database that has over half of the room does not count against the others.
With the tester's four loads, none of the neighbour's 80 writes was refused, and the slowest took 0.12 s.

The same tester broke the first form of that. Small bodies that waited for a lock kept passing its holder's step of 12 MiB, so four transactions of four were rolled back as idle.
And the turns that a blocked database had missed counted as ahead of a neighbour, which had 74 of 157 rows refused. Now a database's bodies keep their order, its waiters do not count against a step, and missed turns are not ahead of anybody.

**Tests.** `admission.TestOneDatabaseKeepsNoOtherWaiting`, `admission.TestBodiesBehindALockKeepOutNeitherItsHolderNorABusyNeighbour`.

**Cost.** Up to twice as much can be inside. Two databases whose large bodies all wait for locks can still hold up a third's for a second or two.
Over WebSocket, or in chunks, a step cannot be told from other bodies before it is read, and waits behind those of its database.
