# A setting that a stock client's batch leaves on ends with the batch, with no error

Status: open

**Found by** the tester of the fixes for stock clients.

**How it shows.** `batch(["PRAGMA ignore_check_constraints = ON", "INSERT ..."])` of `@libsql/client` succeeds. The next call's `INSERT OR IGNORE` drops a row that a file stores.

**Cause.** The setting ends with the stream. A script that leaves one on is refused, but a batch is taken to come from a program that knows its stream (`Guard.hidesEnd`).

**Left to try.** Refuse it for batches that `Call.hidesStream` knows, but for `foreign_keys`, which `migrate()` leaves off by design. That was not attempted.

**Test.** `database.TestABatchLeavesNoSettingInSilence`, expected to fail.
