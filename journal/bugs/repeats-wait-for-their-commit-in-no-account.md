# Repeats of a keyed call with a large result kill a node

Status: fixed

**Found by.** A tester of the fix for [results that wait for their commit](results-wait-for-their-commit-in-no-account.md).

**How it showed.** One database recorded a result of 30 MB under a key, and 200 clients repeated that small call while its followers were slow behind a write of
240 MB. The kernel killed its leader, of 3 GiB, within 30 s; in a second run it reached 3,080 MiB. With healthy followers it peaked at 411.

**Cause.** Only the results that a turn's SQL had made were borrowed. Not so a recorded result, the failure of a whole call, such as `IDEMPOTENCY_MISMATCH` for each of
200,000 requests, or the result of a keyed long read that failed and waited to be recorded.

**Fix.** Every response of over 16 KiB that waits for a turn or a commit is borrowed. The same load then peaked at 1,509 MiB.

**Test.** `database.TestRepeatsAndFailuresThatWaitForTheirCommitBorrowFromTheNode`.

**Cost.** On a node that has lent all it can, a repeat with a large result gets `OUTCOME_UNKNOWN`, and the others `NOT_APPLIED`, until they are sent again.
