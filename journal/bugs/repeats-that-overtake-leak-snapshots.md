# Repeats of a call that overtook together left snapshots open for ever

Status: fixed

**How it showed.** A client repeated the first statement of a read-only transaction, while another stream ran a long statement. Now and then that
left a reader open, and the database had one fewer for its long reads and read-only transactions until its node was restarted.

**Found by.** A tester of the fix for [reads that waited](promise1-reads-wait-for-a-statement.md).

**Cause.** Reads that overtake run beside each other. Both found that their transaction had no snapshot yet, and took one. The second replaced
the first in the list that expires them. The transaction could also have gone on with another snapshot than the one that its client had seen.

**Fix.** Looking the transaction up and entering it are one step. The call that comes second goes back in line, as any repeat of a baton does.

**Test.** `database.TestRepeatsThatOvertakeTogetherBeginOneTransaction`.

**Cost.** None.
