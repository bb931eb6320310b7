# After a node's death, a sound Go program's statement got SQLITE_MISUSE

Status: fixed

**Found by** the tester of clients.

**How it showed.** The node died between `db.Begin()` and the first statement. A later `db.Exec` was told to use `db.Begin()`, with a code that no program retries.

**Cause.** That connection has [the trace of a `db.Exec("BEGIN")`](../decisions/client-transactions.md#gos-pool), and no node can tell the two apart.

**Fix.** The refusal is `NOT_APPLIED`.

**Test.** `TestGoIsRefusedWhatItsPoolWouldDrop`.

**Cost.** The retries fail for five seconds, or until that connection's next transaction.
