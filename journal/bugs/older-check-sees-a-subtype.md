# A `CHECK` from an import or an earlier release passed a row that broke it

Status: fixed

**How it showed.** An imported table with a `CHECK` on `json_array(doc)` took a value from `json()`, and then failed `integrity_check`, as in stock SQLite.

**Cause.** The check sees a subtype that is not stored.

**Fix.** Each row that a statement writes to such a table is read back and checked again (`sqlite/recheck.go`). To refuse the import, or all of the table's writes, would have stopped databases that work.

**Test.** `sqlite.TestAnOlderCheckPassesNoRowThatBreaksIt` and `cli.TestWhatAnImportedSchemaKeeps`.

**Cost.** In those tables, one lookup for each row written, or a scan beyond some 10,000 rows. A failure undoes the call and its transaction, even under `OR IGNORE`. A row that breaks the check already must be mended by the next `UPDATE` of what the check reads, and fails such a scan.

**Found by.** Its fixer, as what remained of [a wider bug](stored-row-breaks-its-check.md).
