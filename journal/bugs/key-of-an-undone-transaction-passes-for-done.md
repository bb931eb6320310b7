# After a restore, a transaction that was taken back passed for done

Status: fixed

**Found by.** It was a known issue.

**How it showed.** Its repeat got `KEY_COMMITTED`, so `once` skipped a payment that the database lacked.

**Cause.** A restore carries keys over, and nothing told them from the file's own.

**Fix.** A restore has both files, and lists the keys that the older lacks in a table of its own. A `BEGIN` whose key is spent looks there, and gets `KEY_UNDONE`. An undo brings the earlier table back with its file.

**Test.** `keys.TestAKeyIsUndoneExactlyWhileItsWorkIsTakenBack`.

**Cost.** About 20 bytes for each key that is taken back, for two days. Meanwhile, and afterwards in a database that has the table, a keyed transaction runs one more statement.
