# A full-text table read the feed, others' keyed results and raw indexes

Status: fixed

Also: full-text-table-reads-the-feed, renamed-full-text-index-shows-deleted-rows.

**Found by** the tester of tokens. The last two ways below were found while fixing the first two.

**How it showed.** A database's own token read deleted rows, through a full-text table whose `content=` named a hidden table.

**Causes.** Such a table compiles its own `SELECT` when it is first read, and keeps it.

1. If that happened inside a check of Flotilla's, such as the comparison before a `DROP TABLE`, the authorizer was off.
2. `content=` was judged once, from the text of the `CREATE`. A later rename gave that name to an index.
3. FTS4 takes all that follows the equals sign for the name, so `content=my notes_data` passed a check that read one word.
4. `ALTER COLUMN` rebuilt such an index outside the sandbox, and the tenant could then read its words.

**Fix.** Reads that a virtual table compiles are judged whether or not the authorizer is off. Private columns show only to SQL that asks for them, which names no object of a tenant's, and never inside a view or a trigger.
A table whose content is another's index is barred, as views with hidden joins already were: by the schema as it is at each statement, with all that uses it. It can be dropped. A rebuild makes the same check.

The first plan was to refuse the hidden column in the authorizer. But that is not told which table has compiled a statement, and each index must read its own.

**Tests.** `sqlite/hidden_test.go`.

**Cost.** None for a database without a full-text table whose content is named like an index. One with such a table searches its schema after each change of that.
