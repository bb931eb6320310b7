# A restore's dry run counts batches, not transactions

Status: open

**Found by.** The tester who followed the manual as a user.

**How it showed.** It said "up to 806 commits", and the restore took back 1,000 transactions.

**Cause.** It subtracts indexes of the log, and a leader puts all the transactions of one turn into one entry.

**Fix.** Only in part: the command now says that it counts batches, each of which may be many transactions. The answer's `commits` is still that number.
A true count needs one more number in each entry, in the archive's runs and in its bases. SQLite's own change counter will not do, since under an exclusive lock it does not rise with each commit.

**Test.** `TestADryRunCountsEveryTransaction` in `test/backup`, expected to fail.

**Cost.** None.
