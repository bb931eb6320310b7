# One stale DNS answer broke administration for good

Status: fixed

**How it showed.** Nodes restarted on each other's addresses, and their host names followed 4 s later. SQL recovered. Creating, exporting,
revoking and deleting did not.

**Cause.** Connections are pooled by host name. One that had reached the wrong node stayed in the pool, and each refusal kept it fresh.

**Fix.** A node closes a connection on which it was taken for another. A call by address, where nothing says who should answer, leaves no connection
behind. The refusal also counts as proof that the call was not delivered.

**Test.** `transport.TestAHostNameThatLedToTheWrongNodeIsLookedUpAgain`.

**Cost.** A new connection for each greeting by address, which nodes send as they start and while a mate is down.

**Found by.** The search for bugs in 31ebb87.
