# A `CHECK` from an import or an earlier release can pass a row that breaks it

Status: open

**How it showed.** An imported table with a `CHECK` on `json_array(doc)` takes a value from `json()`, and then fails `integrity_check`, as in stock SQLite.

**Cause.** The check sees a subtype that is not stored.

**What was tried.** Such a `CHECK` can no longer be created. To refuse the import, or the table's writes, would stop databases that work.

**Test.** `cli.TestWhatAnImportedSchemaKeeps`.

**Found by.** Its fixer, as what remains of [a wider bug](stored-row-breaks-its-check.md).
