# A long read could end `defer_foreign_keys` before its transaction

Status: fixed

**How it showed.** In four histories the PRAGMA read 0 after a long `SELECT` that touches no table. Two more differed only in the words for a `ROLLBACK` on a new stream.

**Cause.** The call had moved to a new connection, which read its schema after the flag was set. Any read ends it.

**Fix.** The schema is read first.

**Test.** `database.TestADeferralOutlastsAChangeOfConnection`.

**Found by.** The comparison with stock SQLite, at `-seeds 30`.
