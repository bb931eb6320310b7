# Rows committed behind a BEGIN whose text was never stored

Status: fixed

**Found by** the tester of the record, in the code.

**How it showed.** Over HTTP, a stream's first call stored `BEGIN` and was refused. Its `store_sql` was answered with success, the later `BEGIN` got `SQL_NOT_FOUND`, and the rows behind it committed one by one.

**Cause.** That success keeps clients from hiding the call's real error, and took the stream to be over.

**Fix.** Such a call counts as a refused `BEGIN`.

**Test.** `TestNothingCommitsBehindABeginThatWasNeverStored`.

**Cost.** That stream's statements fail until its `ROLLBACK` or `BEGIN`.
