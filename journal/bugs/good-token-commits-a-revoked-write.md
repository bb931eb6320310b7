# A good token commits what a revoked one has written

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** One token sent `BEGIN` and an `INSERT`. The database's tokens were revoked, and a new token sent `COMMIT` on that stream. The row was
committed, after the revocation had answered. Nobody gained access by it, since it takes both a good token and the baton.

**Cause.** Only the token of each call was checked, and not those of its transaction's earlier calls.

**Fix.** A transaction remembers the cut-off under which a database's token has called it. If that has changed by its next call, it is lost.

**Test.** `database.TestAGoodTokenDoesNotCommitARevokedOnesWrite` and `TestAFloorEndsTheTransactionsOfTheTokensBelowIt`.

**Cost.** A client that gets a new token after a revocation has to start its open transaction over. One that renews a token without a revocation does not.
