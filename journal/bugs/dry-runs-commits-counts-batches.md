# A dry run's `commits` is fewer than the transactions that a restore would take back

Status: open

**Found by.** The tester who followed the manual as a user. [The rest of that find](restore-dry-run-understates-the-loss.md) is mended.

**How it shows.** A dry run said 806 `commits` where the restore took back 1,000 transactions. The field `batches` has the same number under a true name, and the command says "batches" too.

**Cause.** It counts entries of the log, and a leader puts all the transactions of a turn into one. Nothing records how many those were.

**Why it stays.** That page has what was tried: SQLite's change counter does not count them, and dropping the field makes a program that reads it see "no writes". A count in each entry would not cover the history that exists.

**Test.** `TestADryRunsCommitsAreNoFewerThanTheTransactions` in `test/backup`, expected to fail.
