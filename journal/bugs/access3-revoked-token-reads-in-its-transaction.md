# A revoked token read on in its transaction, at a deposed leader

Status: fixed

**How it showed.** A leader was paused, the others revoked a token or deleted the database, and the leader woke. It answered new
statements in that token's open transaction.

**Cause.** After a transaction's first statement no majority confirmed its calls, so they were judged by a cut-off that could be stale.
A deposed leader also referred such calls to the node that had the snapshot.

**Fix.** Every call of a database's token waits until a majority has confirmed the leader that checked it. So does every call, of any
caller, for a transaction on a snapshot: it is confirmed first, and only then run or referred. The transaction is not touched until
then, so it still outlives a change of leader. A lease would be quicker, but no clock may decide this.

An administrator's token cannot be revoked, and `--insecure` has none. Their transactions on the writer were answered as before: each
is one operation, which took place before any deletion that it does not see. That was [mended later](administrator-reads-a-deleted-database.md).

**Test.** `database.TestNoCallOfATokenIsServedBeforeItsLeaderIsConfirmed`, `faults.TestARevokedTokenReadsNothingAtADeposedLeader`.

**Cost.** One round trip between nodes for each such call, while a transaction on the writer holds its lock. The rate of interactive
transactions with a token was not measured. A snapshot cannot be read while its database has no leader with a majority.

**Found by.** The search for bugs in 31ebb87.
