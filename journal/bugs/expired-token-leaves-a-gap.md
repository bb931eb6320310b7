# On a WebSocket, a transaction committed without a statement that had met an expired token

Status: fixed

**How it showed.** A token expired within a transaction, and an `INSERT` got `UNAUTHORIZED`. After a new `hello`, `COMMIT` committed the rest.

**Cause.** The socket answered that request at once, and its stream never learnt of it. A revoked token is refused by the leader, which did end the transaction.

**Fix.** The request takes its turn on the stream, and marks the baton like any other refusal.

**Test.** `api.TestSocketTellsTheLeaderOfAStatementThatMetAnExpiredToken`.

**Cost.** The refusal waits for the stream's earlier requests. That of an `open_cursor` comes as the cursor's entry.

**Found by.** A tester of the clients.
