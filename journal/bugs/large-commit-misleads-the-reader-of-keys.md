# After a large commit, its call was told of corruption, or cascaded despite a refused `OFF`

Status: fixed

**How it showed.** In a database of 280 MB, a script of two inserts of 40 MB got `SQLITE_CORRUPT` for its next `UPDATE`. After a refused `PRAGMA foreign_keys = OFF`, `VACUUM; DELETE FROM accounts` emptied the children.

**Cause.** A commit can begin in the head and go on in a draft. The spare connection that reads keys and notes opened the head, which then had half of it.

**Fix.** Once a call has committed to a draft, they are read on its own connection.

**Test.** `database.TestKeysAreReadRightlyAfterALargeCommitOfTheSameCall`.

**Found by.** The tester of clients.
