# Another stream's rollback of a change of schema ends `defer_foreign_keys`

Status: open

**How it showed.** A stream set the PRAGMA outside a transaction, and another rolled back a `CREATE TABLE`. The first one's `DELETE` then failed on a `RESTRICT`. Nothing is lost, and it passes if the other commits.

**Cause.** By the code, `readSchema` does nothing once the schema is known, but the rollback has made SQLite drop it. Reading it again ends the deferral, as in [an earlier bug](moved-read-ends-a-deferral.md).

**Test.** `database.TestADeferralOutlastsAnotherStreamsRollback`, which is expected to fail.

**Found by.** The tester of calls.
