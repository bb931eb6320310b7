# A column's name that is not UTF-8 is shown with U+FFFD

Status: open

**How it showed.** `SELECT *` of an imported table names a column otherwise than its schema does. The values are right.

**Cause.** JSON carries only Unicode.

**What was tried.** Nothing: no request can spell that name, so an error would leave no plain way to read its table.

**Test.** `cli.TestWhatAnImportedSchemaKeeps`.

**Found by.** The reader of the project's own list of known bugs.
