# The shell and the console forgot that a transaction might have committed

Status: fixed

**How it showed.** `COMMIT` and then `ROLLBACK` got `OUTCOME_UNKNOWN`, and the prompt showed no transaction. After `.tables`, the `COMMIT` that
the shell had asked for got "no transaction is active". The row was there.

**Cause.** Since [the fix for a stream that stayed in an ended transaction](stream-stays-in-an-ended-transaction.md), such a `ROLLBACK` is told
that the stream is in autocommit mode. Both took that for the end of the doubt.

**Fix.** An answer of `OUTCOME_UNKNOWN` ends no transaction in either.

**Test.** A further case of `cli.TestNoPartOfATransactionIsCommitted`.

**Cost.** None known.

**Found by.** A tester of the fix for a stream that stayed in an ended transaction.
