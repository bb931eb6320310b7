# COMMIT and ROLLBACK answered for another transaction

Status: fixed

Also: commit-succeeds-after-a-refused-begin, committed-transaction-is-told-not-applied, serverless-batch-that-never-ran-is-told-committed.

**Found by** the tester who checked the record of clients' requests, and the tester of clients.

**How it showed.** `COMMIT` succeeded for a transaction that never ran. One that had committed was told `NOT_APPLIED`. Unrelated batches got `TRANSACTION_COMMITTED`.

**Cause.** The baton went on naming a transaction that its client had left in a call that failed as a whole.

**Fix.** By [the tables](../decisions/client-transactions.md#one-state-and-two-tables), such a refusal marks the baton with what the call was to do. If it spanned two transactions and may have run, both questions get `OUTCOME_UNKNOWN`.
A leader that rolls a transaction back, and runs a whole one in the same call, records that in the row which the commit would have taken. A `BEGIN` after a commit runs.

**Test.** `TestNoMishapsPartAClientFromItsTransaction` and `TestACallThatStartedOverIsNeverSaidToBeLost`.

**Cost.** A call that spans two transactions is mended only after `cluster upgrade`, since 0.1.0 would misread its mark.
