# `last_insert_rowid()` was 0 just after an insert, and that 0 was stored

Status: fixed

**How it showed.** With `@libsql/client` or Go's pool, one call inserted an entry, and the next a line that referred to `last_insert_rowid()`. Both succeeded, and the line referred to entry 0.

**Cause.** Each call has a new stream. Only the native package was guarded, and not within a `sequence`.

**Fix.** [Such a statement is refused](../decisions/stock-clients.md#counters), for every stock client.

**Test.** `database.TestACounterThatEndedWithItsStreamIsRefused`, and for the sound uses `TestACounterThatItsStreamHasSetIsUsed`.
