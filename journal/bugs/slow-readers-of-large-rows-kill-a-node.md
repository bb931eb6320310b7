# Slow downloads of large rows got a node killed

Status: fixed

**Found by.** The tester of overload.

**How it showed.** About 110 HTTP cursors over rows of 23 MB, each read at 512 KiB/s, had a node of 3 GiB killed.

**Cause.** A spooled row was gathered whole, and kept outside the account until the client had it. So were a cursor's buffers, and the row that the leader was encoding.

**Fix.** All three are charged. A row for which there is no room [passes in pieces](../decisions/charging-memory.md) of 64 KiB. The node with 150 such downloads now peaks at 811 MiB.

**Test.** `overload.TestRowsThatAreBeingDownloadedAreInTheAccount` and `admission.TestALongRowIsChargedOrPassesInPieces`.

**Cost.** If the node that has the rows is lost amid one that passes in pieces, half a line precedes the `error` entry, or the socket closes.
