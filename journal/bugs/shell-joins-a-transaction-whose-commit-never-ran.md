# The shell's next transaction joined one whose COMMIT had not run

Status: fixed

**Found by** the tester of connectors, in the code.

**How it showed.** A `COMMIT` met a refused connection or an HTTP error. When the user pasted the transaction again, only its `BEGIN` failed, and its `COMMIT` stored both.

**Cause.** Such a `COMMIT` left the transaction open to any statement.

**Fix.** It then takes only `COMMIT` and `ROLLBACK`.

**Test.** `TestNothingJoinsATransactionWhoseCommitHasNotRun`.

**Cost.** None.
