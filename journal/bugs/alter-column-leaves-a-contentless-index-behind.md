# ALTER COLUMN left a contentless full-text index with the old words

Status: fixed

**How it showed.** Triggers fed a table with `content=''` from a `TEXT` column. After that became an `INT`, a search
for `007` found a row that held `7`.

**Cause.** `ALTER COLUMN` fires no trigger, and such an index has no content from which to rebuild it.

**Fix.** The statement is refused if it changes the text of any value, and a trigger of the table names a contentless
full-text table. The error says to drop those triggers first and to fill the index anew.

**Test.** `sqlite.TestAlterColumnLeavesNoContentlessIndexBehind`.

**Cost.** Such a table is read twice more, and the statement is refused even if the triggers index only other columns.
An index that the application fills by itself is the application's to update, like any other copy.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
