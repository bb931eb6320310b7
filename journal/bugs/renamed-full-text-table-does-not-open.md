# A full-text table that was renamed to one of its columns was lost, and its export refused

Status: fixed

**Found by.** A tester of the fix for [virtual tables that do not open](import-takes-a-virtual-table-that-does-not-open.md).

**How it showed.** After `CREATE VIRTUAL TABLE v USING fts5(notes)`, `ALTER TABLE v RENAME TO notes` succeeded, as it does in SQLite. Every later use of the
table failed. So it did under the name `rank`, or `docid` for FTS3 and FTS4. Since that fix, the database's export did not import either.

**Cause.** A full-text table has a hidden column of its own name, and SQLite looks for a clash only when it opens the table. The import took that for damage.

**Fix.** The renaming of a virtual table is undone, with an error, if the table then does not open. An import takes a file in which that has already happened.
Such a table's rows can still be read from its `_content` table.

**Test.** `sqlite.TestAFullTextTableGetsNoNameUnderWhichItDoesNotOpen`.

**Cost.** One more look at the schema in each `ALTER TABLE`.
