# Slow downloads of large rows got a node killed

Status: fixed

**Found by.** The tester of overload.

**How it showed.** About 110 HTTP cursors over rows of 23 MB, each read at 512 KiB/s, had a node of 3 GiB killed.

**Cause.** A spooled row was gathered whole, and kept outside the account until the client had it. So were a cursor's buffers, and the row that the leader was encoding.

**Fix.** The leader encodes a row into its file piece by piece: charging it whole had three of five such cursors of one database refused.
The other two are charged. A row for which there is no room [passes in pieces](../decisions/charging-memory.md) of 64 KiB. The node with 150 such downloads now peaks at 811 MiB.

The buffers first came from the budget of sockets. A tester of this fix found that busy sockets keep that full, so their database's cursors lost their rows
(busy-sockets-cost-a-cursor-its-rows). They now have a budget of their own, which nothing else can fill.

**Test.** `overload.TestRowsThatAreBeingDownloadedAreInTheAccount`, `database.TestARowThatIsSpooledNeedsNoLoan`,
`admission.TestALongRowIsChargedOrPassesInPieces` and `TestBusySocketsCostTheirDatabaseNoResultAndNoRows`.

**Cost.** If the node that has the rows is lost amid one that passes in pieces, half a line precedes the `error` entry, or the socket closes.
A node passes on about 370 spooled cursors at once, and half as many for one database.
