# ALTER COLUMN committed rows that break other constraints

Status: fixed

**How it showed.** A new type or collation left rows that broke the table's `CHECK`, another column's, or a child
table's foreign key. A full-text index on the column kept the old words.

**Cause.** Only the constraints in the column's own definition were checked. And no trigger fires, so none told the
index.

**Fix.** The altered table must pass `PRAGMA integrity_check`. If values or their order may change, and foreign keys are
on, every key from or to the table must pass `foreign_key_check`. A full-text table with external content is read before
and after, and rebuilt if its text differs.

**Test.** `sqlite.TestAlterColumnBreaksNoConstraintElsewhere`, `TestAlterColumnKeepsFullTextIndexesCurrent` and
`FuzzAlterColumn`.

**Cost.** Each `ALTER COLUMN` reads its table and that table's indexes, and a conversion reads all external full-text
content twice. It is refused if the table broke one of those constraints before. Its error names the kind of constraint,
and no longer the expression. A rebuilt index has all the rows of its content, also those that its triggers left out. A
contentless index [cannot be rebuilt](alter-column-leaves-a-contentless-index-behind.md).

**Stored columns.** Storing a column anew makes SQLite compute every stored generated column again. One with
`json_array(j)` then changed although `j` had not, and broke its foreign key. So a table that has such columns is first
rewritten under its old definition, and the statement is refused if that changes any of them. That costs one more pass
that writes and two that read. The test is `sqlite.TestAlterColumnChangesNoUnrelatedStoredColumn`.

**Found by.** The search for bugs in 31ebb87.
