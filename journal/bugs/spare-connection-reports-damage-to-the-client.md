# Damage that only the spare connection met was reported to the client

Status: fixed

**Found by.** CI. That run did not record the statement. This path was found by reading, so it may not be the one that the run took.

**How it showed.** `faults.TestFlippedBitsInFiles` once got `SQLITE_IOERR: replica is damaged ... fails its hash`. The call should have gone to another replica.

**Cause.** Before a statement that may set off a foreign key's action, `executor.StrayWord` looks in the table of keys for a stray `PRAGMA foreign_keys = OFF`.
It does so on a spare connection. Only a fault of the call's own connection halted the call, so the spare's passed for the statement's error.

**Fix.** The spare's fault halts the call too, which is answered with `NotLeader` and so sent on.

**Test.** `database.TestACallIsSentOnIfOnlyTheSpareConnectionMeetsDamage`, with a flipped bit and with a read error. Without the fix both get `SQLITE_IOERR`,
the first with the message that CI saw.
