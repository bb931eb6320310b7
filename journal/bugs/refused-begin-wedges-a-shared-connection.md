# After its transaction() has thrown, a connection refuses plain statements until the next

Status: open

Also: knex-insert-is-told-committed.

**Found by** the testers of streams and of clients.

**How it shows.** Knex and the serverless client send no `ROLLBACK` after a refused `BEGIN`, nor Knex after a `COMMIT` in doubt. Unrelated statements on that connection then get
`NOT_APPLIED` or `TRANSACTION_COMMITTED`, and do not run. Its next transaction frees it. Nothing is lost.

**Why no node can fix it.** Those statements have the bytes of rows that were queued behind the `BEGIN` without waiting, or of a call that is sent again after its transaction has committed. Both would commit one by one.
0.1.0 guessed by when they arrived, and [committed such rows](queued-begin-commits-half.md). To let only reads through would give a transaction's reads no snapshot, and leave its writes refused.

**Test.** `TestPlainStatementsRunAfterATransactionHasThrown`, which is expected to fail.
