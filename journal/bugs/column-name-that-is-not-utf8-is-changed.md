# A column's name that is not UTF-8 was shown with U+FFFD

Status: fixed

**How it showed.** `SELECT *` of an imported table named a column otherwise than its schema does.

**Cause.** JSON carries only Unicode.

**Fix.** The statement fails with `SQLITE_MISMATCH`, as for such a value. No request can spell that name, so the error shows how to read the table by position.

**Test.** `cli.TestWhatAnImportedSchemaKeeps`.

**Cost.** `SELECT *` of such a table is refused.

**Found by.** The reader of the project's own list of known bugs.
