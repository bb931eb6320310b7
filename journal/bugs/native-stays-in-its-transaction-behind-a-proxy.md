# The native client lost writes under default settings

Status: fixed

Also: native-refused-rollback-lets-a-script-swallow-writes, native-repeated-commit-is-told-it-failed, native-last-insert-rowid-is-zero, native-rowid-is-zero-behind-an-update.

**Found by** the tester of clients.

**How it showed.** After a proxy had lost its `COMMIT` and `ROLLBACK`, or a node had refused both, later writes succeeded and were never stored. A repeated `COMMIT` was told that it had failed. `last_insert_rowid()` gave 0 after an insert.

**Cause.** [No server can see the first](native-client-stays-in-its-transaction.md). A refusal closed its stream and left `inTransaction` true. It closes its stream after each write outside a transaction.

**Fix.** Its interactive transactions that may write are refused, unless the URL has `?transactions=yes`. A `COMMIT` that fails or is in doubt keeps its stream, and one without a stream gets `OUTCOME_UNKNOWN`.
Refusals come as the error of a step, behind which it reads `get_autocommit`. Its counters are an error where they would be 0 for want of a stream.

**Test.** `native.test.js`.

**Cost.** `db.transaction()` needs that option, with which the first bug stays open.
