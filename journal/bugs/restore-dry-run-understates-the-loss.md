# A restore's dry run counts batches, not transactions

Status: open

**Found by.** The tester who followed the manual as a user.

**How it showed.** It said "up to 806 commits", and the restore took back 1,000 transactions.

**Cause.** It subtracts indexes of the log, and a leader puts all the transactions of one turn into one entry.

**Fix.** Only in part: the command now says that it counts batches, each of which may be many transactions. The answer's `commits` is still that number.
After a rescue, the writes that the archive never had count as one batch, since nothing says how many entries they took.
A true count needs one more number in each entry, in the archive's runs and in its bases.

**Failed attempt.** To subtract SQLite's own change counters. After 502 transactions a replica's counter was 1, since it does not rise under an exclusive lock. A build without that lock counted 502.
But no state says whether every leader since has counted, and one of 0.1.0 does not. A restore in place also takes the counter back. So it could answer "no writes" where entries do not.

**Test.** `TestADryRunCountsEveryTransaction` in `test/backup`, expected to fail.

**Cost.** None.
