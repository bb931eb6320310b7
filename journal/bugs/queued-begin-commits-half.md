# Statements behind a refused BEGIN committed one by one

Status: fixed

Also: rows-behind-a-refused-begin-commit, rows-behind-a-refused-savepoint-commit, rows-behind-a-begin-after-a-snapshot-commit, serverless-atomic-batch-commits-half.

**Found by** the tester of clients, and the tester who checked the record of clients' requests.

**How it showed.** A client queued a whole transaction. Its `BEGIN` and first rows got `NOT_APPLIED`, and the rest committed, even ahead of a `ROLLBACK`.

**Cause.** The refusal was forgotten after one call, or after a pong, and never noted if only the statement had failed. The serverless client was not told whether a transaction was open.

**Fix.** By [the tables](../decisions/client-transactions.md#one-state-and-two-tables), any refused `BEGIN` or `SAVEPOINT` fails its stream until the client ends that transaction or begins another. Refusals answer `get_autocommit` for the clients that go by it.

**Test.** `TestNoMishapsPartAClientFromItsTransaction`, `TestTheCallBehindARefusedBeginIsRefused` and `transactions.test.js`.

**Cost.** After a refused `BEGIN`, plain statements of Knex and the serverless client fail until their next transaction. A refused outermost `SAVEPOINT` needs a `ROLLBACK` before it is sent again.
