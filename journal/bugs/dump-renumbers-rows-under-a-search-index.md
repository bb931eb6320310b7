# After a dump's import, a search found other rows

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** A trigger fed a full-text table with `new.rowid` of a table that had a `TEXT PRIMARY KEY`. After `.dump` and an import or a pipe, a search for `rent` found `salary`. Stock `sqlite3` loads it so too.

**Cause.** Such a dump keeps the index's rowids and not the table's. Only indexes with `content=TABLE` were checked.

**Fix.** If a trigger on such a table reads its row's rowid and mentions a virtual table, that must have just the table's rowids, or none. Otherwise the import and the pipe refuse, and name `--preserve-rowids`.
The first fix knew only `new.rowid`. Its tester added `old.rowid`, `SELECT rowid` and `last_insert_rowid()`, and then found that a `SELECT` of another table's rowid must not count.

**Since replaced** by [a rule that reads no triggers](dump-renumbers-rows-that-an-application-refers-to.md).

**Test.** `dump.TestNewRowIDsBesideAFilledVirtualTableMustBeAccepted`.
