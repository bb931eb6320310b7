# A key's result showed any writer rows that had since been deleted

Status: fixed

**How it showed.** A second token repeated a keyed `DELETE ... RETURNING`, with its key and its exact body, and got the rows. The same held for the stored
result of a call that committed a transaction and closed its stream, for whoever had its baton.

**Cause.** A result belonged to its key, not to a token. Exports and read-only tokens already got none.

**Fix.** A result that has rows is stored with its token's digest, as `format.OwnedKeyRow`. Any other token gets `IDEMPOTENCY_EXPIRED`, or for a transaction
`TRANSACTION_COMMITTED`, and nothing runs twice. A result without rows still goes to every writer, so a client that renews its token before a retry
loses only what `RETURNING` or a `SELECT` gave it.

**What was rejected.** Mixing the digest into the hash of the body needs no new format, but an earlier leader would then tell the rightful repeat
`IDEMPOTENCY_MISMATCH`, whose advice is to use a new key. An earlier leader takes the new format for another key's row and would run the call again, so it
waits for cluster version 4. Results from before that have no owner, and are given out as they were, for their ten minutes.

**Cost.** Eight bytes in such a row, and a search of each keyed result for rows.

**Tests.** `database.TestAKeysResultShowsAnotherWriterNoDeletedRow`, `TestAResultWithoutRowsGoesToARenewedToken` and `TestAResultOfAnEarlierFormatKeepsItsRows`.

**Found by.** The reader of the project's own list of known bugs.
