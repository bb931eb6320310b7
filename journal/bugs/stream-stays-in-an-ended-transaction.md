# After an outage, a connection said `TRANSACTION_COMMITTED` of transactions that never ran

Status: fixed

**How it showed.** With `@tursodatabase/serverless`, a `COMMIT` and the `ROLLBACK` behind it both got `OUTCOME_UNKNOWN`. From then on every
statement on that connection got `TRANSACTION_COMMITTED`, which an application may take for success.

**Cause.** A stream refuses statements until its client has acknowledged how a transaction ended. That client keeps its stream, and sends no
second `ROLLBACK`.

**Fix.** If `get_autocommit` follows a lone `ROLLBACK` whose outcome is unknown, it is answered with yes, and the baton is marked so. A call that then begins with
`COMMIT` or `ROLLBACK` still learns the truth. Any other goes on without the transaction, to which it cannot belong (`database/stream.go`).

**Test.** `database.TestAStreamGoesOnAfterARollbackInDoubt`.

**Cost.** Two more marks of a baton. If the old transaction is still open at the leader, the next write waits up to 5 s for it to time out.

**Found by.** A tester of the clients.
