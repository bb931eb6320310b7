# A read could wait for another stream's statement

Status: fixed

**How it showed.** `SELECT 1` waited for a report that another stream ran inside `BEGIN IMMEDIATE`, though that had
written nothing. The clients' guide says that reads do not wait. A read with an `Idempotency-Key` that failed also waited,
for the whole of an open transaction.

**Cause.** A database runs one call at a time (`database/turn.go`). A long read moves to a snapshot and gives up its
turn, but a statement of a write transaction cannot. A keyed error is final, so it is recorded, and that is a write.

**Fix.** Once a turn has lasted 100 ms, the next call to arrive, or the sweep that comes every 250 ms, takes the reads out of its line
(`database/overtake.go`). A majority confirms the leader for them, and they run on snapshots of what is then committed. That goes for
calls of transactions on snapshots too, and for reads that ran earlier in the same turn. Flotilla's own reads stay in line, since a
revocation sends one to wait for running writes. So does a call whose key has a record. A keyed read that has failed, and cannot record
that within the same time, gets `NOT_APPLIED`, which promises nothing of a later attempt.

**Test.** `database.TestAReadDoesNotWaitForAnotherStreamsStatement`, `TestAKeyedReadThatFailsDoesNotWait` and the others in
`overtake_test.go`.

**Cost.** A read that overtakes opens a connection of its own, and a keyed one scans the table of keys. It counts among the database's
readers, and waits as before if it has no more. The keyed read that fails learns its error only from a retry, or without a key. Each call
on the writer takes one more lock, twice; that was not measured. A read can now be answered while a write that was sent before it, and has
not been acknowledged, is still running.

**Found by.** The search for bugs in 31ebb87.
