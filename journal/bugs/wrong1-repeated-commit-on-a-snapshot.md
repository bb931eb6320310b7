# A repeated COMMIT succeeded for a write that was never applied

Status: fixed

**How it showed.** A deferred transaction ran a report, and so moved to a snapshot. Its `[INSERT, COMMIT]` waited for the write lock, or
visited a former leader. The client sent `COMMIT` again, and got success.

**Cause.** While that call waited, the transaction was parked again at the same step, so any call with the same baton could continue it.
And one that had been called lost was only barred from writing: it could still commit on its snapshot.

**Fix.** A step that a call has taken is kept for that call. Any other call for a transaction that may write makes it lost for all, at
the leader and on a visit alike. A visit that needs to write ends the transaction. For a call that never reaches the transaction, see
[wrong2](wrong2-lone-commit-after-a-lost-call.md).

**Test.** `database.TestNoOtherCallCommitsASnapshotsTransactionWithoutItsWrite`.

**Cost.** A deferred transaction on a snapshot can no longer go on reading after one of its batons was used twice.

**Found by.** The search for bugs in 31ebb87.
