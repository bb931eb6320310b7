# Keys on streams and on transactions

**Problem.** A key needed a call that opened and closed its own stream. A driver whose connection is one stream, so that PRAGMAs and `last_insert_rowid()` last,
could therefore repeat no write. And a program that crashed after `COMMIT` could not find out whether to run its transaction again.

**On a stream.** Any call that neither continues a transaction nor leaves one open may have a key. Nothing new is stored: a stream outside a transaction lives in its baton,
and the recorded response has the baton. So a replay restores the stream with the result. "Leaves none open" is read from the text, which a step with a condition can
belie; such a transaction is rolled back, or a replay would hand out its baton. A cursor whose rows went to a file keeps only its key, since that file is read once.

**On a transaction.** The key comes with a lone `BEGIN IMMEDIATE`, is looked up as that gets the lock, and is recorded right behind the transaction's commit row.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How it travels | `Idempotency-Key` | A header of its own would need a new field between nodes, and in both HTTP servers |
| Where it waits for the commit | In the writer's `keys.Table`, which lives exactly as long as the transaction can | In the baton it would be sent with every step, and change the baton's format |
| Which `BEGIN` | Only one that takes the lock | A deferred one may move to a snapshot and give the lock up |
| Its name space | Its own | A call's key also records a failure, and after ten minutes only a fingerprint is left. That would pass for a commit |
| A transaction that wrote nothing | Records its key too | A second run might find other rows, and write |

Its row is an ordinary key's, with no result. So expiry, export and restore needed no change. After a restore to an earlier moment the key still answers `KEY_COMMITTED`,
though the transaction is undone. A fingerprint cannot tell the two apart, so there is one code, whose message mentions restores.

**Versions.** An earlier leader refuses both with HTTP 400. A client would then work or fail by who leads, and be left in doubt by a failover. So all leaders refuse until version 4.

**A suspension** got `DATABASE_SUSPENDED`, because clients retry `NOT_APPLIED`. Only the node that has the client chooses the code, from the reply's text, so nothing changes between nodes.
The router's doubt about an earlier attempt still overrides it. So does the rule that a refused `COMMIT` is `OUTCOME_UNKNOWN`; its message then names the suspension.
