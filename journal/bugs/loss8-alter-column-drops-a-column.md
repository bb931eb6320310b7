# An unclosed bracket in ALTER COLUMN dropped the next column

Status: fixed

**How it showed.** `ALTER COLUMN [memo] TO [memo] [text` succeeded. The next column was gone, and credits showed the
debits.

**Cause.** The new definition is put into the table's text, where the open bracket ran on to the next `]`. Only the
altered column was compared afterwards.

**Fix.** A definition with an unclosed token is left to SQLite, which calls it a syntax error. And what SQLite makes of
every other column must be the same before and after.

**Test.** `sqlite.TestAnUnclosedQuoteInAlterColumnIsASyntaxError` and `FuzzAlterColumn`.

**Cost.** None known.

A `DEFERRABLE` with no `REFERENCES` ahead of it changed an earlier column's foreign key, which no PRAGMA shows. It is
refused too: `sqlite.TestAlterColumnDefersNoOtherColumnsKey`.

**Found by.** The search for bugs in 31ebb87.
