# After a failed large write, a database could pass its size limit

Status: fixed

**How it showed.** A leader lost its place with 8 MB of a write staged, and the next could not cut them off. After one `SQLITE_FULL`, the same `INSERT` succeeded.

**Cause.** SQLite's rollback raises `max_page_count` to the size of the file, which includes staged pages.

**Fix.** The first write after a rollback sets the limit again, if the file is larger than that.

**Test.** `database.TestWhatAFailedWriteHasStagedDoesNotRaiseTheSizeLimit`.

**Found by.** A fixer of large writes, from the code.
