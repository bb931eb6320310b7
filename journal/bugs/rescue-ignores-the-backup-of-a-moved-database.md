# A rescue refused a database that had just moved, and that only the backup had

Status: fixed

**Found by.** The tester who checks the record of clients' requests.

**How it showed.** A database's three nodes died as a drain ended. Every rescue said that no node had a sound replica, though the backup had it whole.

**Cause.** [Without a copy](rescue-of-a-lost-cell-ignores-the-backup.md), all nodes that the directory names had to be lost. It still named the one that the replica had left.

**Fix.** A named node may also answer, if no node knows of another disk of it that could return. Unless most of those named are lost, that must hold for every node.

**Test.** `simulation.TestARescueReadsTheBackupOfADatabaseThatHasJustMoved`.

**Cost.** One more round of calls in such a rescue. It is still refused if such a node has ever had another disk that was not given up: delete the database, and undelete it.
