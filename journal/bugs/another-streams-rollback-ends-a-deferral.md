# Another stream's rollback of a change of schema ended `defer_foreign_keys`

Status: fixed

**How it showed.** A stream set the PRAGMA outside a transaction, and another rolled back a `CREATE TABLE`. The first one's `DELETE` then failed on a `RESTRICT`. Nothing was lost.

**Cause.** The rollback made SQLite drop its schema, and `readSchema` did nothing once it had seen that. Reading it again ended the deferral, as in [an earlier bug](moved-read-ends-a-deferral.md).

**Fix.** A query is compiled ahead of the PRAGMA, so SQLite itself decides whether to read the schema.

**Test.** `database.TestADeferralOutlastsAnotherStreamsRollback`.

**Cost.** One small compilation for each setting.

**Found by.** The tester of calls.
