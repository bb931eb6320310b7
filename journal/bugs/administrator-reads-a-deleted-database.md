# An administrator's open transaction could go on reading a deleted database

Status: fixed

**How it showed.** By reading, and in a unit test. A leader is cut off or paused while a transaction is open on its writer, with
an admin token or under `--insecure`. The others delete the database. Until the old leader learnt that it was deposed, it answered
that transaction's later statements.

**Cause.** After the first statement, such calls were answered without a majority. Counted as one operation, the transaction came
before the deletion. But a call that is sent after a deletion has answered should not be served.

**Fix.** Every call waits for a majority, as [those with a database's token](access3-revoked-token-reads-in-its-transaction.md)
did already. Without a clock, nothing else tells a leader that it still leads.

**Test.** `database.TestNoCallOfAnAdministratorIsServedBeforeItsLeaderIsConfirmed`, `TestEveryCallOfATransactionWaitsForAMajority` and
`faults.TestATransactionOnADeposedLeader`. They show that no call is answered without a majority, and delete nothing.

**Cost.** A round trip between nodes for each call of an administrator's interactive transaction, while it holds the lock. Batches are
as before. One client with transactions of eight calls, on three nodes that shared two CPUs, made 164 and 160 a second instead of
201 and 223. The benchmark's `interactive` shapes were not run again.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
