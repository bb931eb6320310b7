# Rows came under the column names of a schema that was rolled back

Status: fixed

**How it showed.** After a rolled-back `DROP COLUMN`, `SELECT *` returned three values under two names, for every
stream.

**Cause.** A statement that was stopped before its first step took the previous statement's count of recompilations for
its own. Its next real recompilation then went unnoticed, and its cached names were kept.

**Fix.** The count is read from the statement on every way out of `fl_start`.

**Test.** `database.TestColumnNamesFollowARolledBackAlter`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
