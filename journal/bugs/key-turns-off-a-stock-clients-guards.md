# A key turned a stock client's guards off, and its repeat was a mismatch

Status: fixed

Also: key-turns-off-the-serverless-guards, serverless-repeat-with-its-key-is-a-mismatch.

**Found by** the tester of clients.

**How it showed.** With an `Idempotency-Key`, the serverless client's refill emptied the children, and a repeat within a broken transaction committed by itself. A sound repeat after a lost answer got `IDEMPOTENCY_MISMATCH`, though the first attempt had committed.

**Cause.** A call names its client in its body, and a key's record has the hash of that body. So keyed calls went unnamed, and past every workaround. The hash also had the baton, which this client drops after a failure.

**Fix.** Keyed calls go the way of all others. The hash leaves out the name, and that client's baton, so it is the same as an earlier node would have made.
The tester of that fix met the same in Go, whose pooled connections each have their own baton and `replication_index`. Those are left out too (`database.TestAKeyedCallOfGosIsTheSameOnAnyConnection`).
An earlier leader would hash the name too, so this waits for cluster version 5.

**Tests.** `database.TestAKeyKeepsItsClientsGuardsAndOutlastsItsBaton` and `api.TestDenoIsKnownUnderAnyAgentAndAWholeTransactionGetsAKeyAtAnyURL`.

**Cost.** A copy of the body, for a keyed call of a client that needs a workaround.
