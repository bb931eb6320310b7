# Later writes joined a transaction that their client had left

Status: fixed

Also: serverless-writes-after-a-failed-script-are-lost, knex-pool-is-stuck-after-a-lost-transaction, go-large-text-is-acknowledged-in-part.

**Found by** the tester of clients.

**How it showed.** After a `COMMIT` had failed on a deferred key, or a script ahead of its `COMMIT`, unrelated writes succeeded and were never stored. After a lost transaction, all calls of Knex's pool failed for good.
A Go text of over 20 MiB committed without the rows that had failed.

**Cause.** As in SQLite, those failures left the transaction open, and only `ROLLBACK` freed a stream. Knex and the serverless client send none, and the Go driver does not read the errors of its later batches.

**Fix.** By [the tables](../decisions/client-transactions.md#one-state-and-two-tables), those failures roll back, and the rest is refused. A `BEGIN` or a `COMMIT` by itself frees the stream too.

**Test.** `TestNoMishapsPartAClientFromItsTransaction` and `TestNothingJoinsTheTransactionOfAScriptThatFailed`.

**Cost.** A deferred key can no longer be mended after `COMMIT` has failed on it. The Go driver voids the `PRAGMA foreign_keys = OFF` of a text that large, so one with children ahead of their parents fails as a whole.
