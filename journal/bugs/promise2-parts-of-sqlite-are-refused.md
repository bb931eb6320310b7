# Some of SQLite is refused

Status: open

**How it showed.** The README says that all of SQLite works except TEMP objects and `ATTACH`. But setting
`case_sensitive_like` is refused, as was `VACUUM` of a database that holds more than 256 MiB. On purpose, `DROP TABLE` also fails
instead of cascading, unless its stream has set `foreign_keys`, and [an index on `json_array(a)`](index-on-json-misses-rows.md) is refused.

**Cause.** The sandbox (`sqlite/sandbox.go`) allows only the PRAGMAs on its list, since streams share a connection.
One call could change at most 256 MiB, since its pages were kept in memory, and `VACUUM`
changes every page.

**What was tried.** `recursive_triggers`, `query_only`, `legacy_alter_table` and `ignore_check_constraints` were refused too, and now
work. They travel in the stream's baton, and are on only while its call runs (`sqlite/switches.go`). A node of an older build refuses a
baton that has one. `query_only` cannot be turned on in a transaction that writes: a full-text table then lost the entries that it had
yet to write. Their tests are in `database/switches_test.go`, and `migrate.TestWhatAFileHasSetEndsWithIt`.

The rest each need something new. `case_sensitive_like` changes what the `LIKE` of an index or a generated column means, so one stream
could spoil an index for all: it needs a `LIKE` that knows where it is called from. `dbstat` was missing too, until there was
[one build](../decisions/sqlite-binding.md). A larger `VACUUM` now works, as a [staged write](../decisions/large-writes.md).

**Test.** `database.TestHarmlessPartsOfSQLiteWork`, and `database.TestALargeDatabaseCanBeMaintained` for `VACUUM`.

**Found by.** The search for bugs in 31ebb87.
