# A value that spelled a shadow table was refused beside USING

Status: fixed

**Found by.** The tester of the fixes to access, which had caused it.

**How it showed.** With a full-text table `notes`, `SELECT id FROM a JOIN b USING (id) WHERE kind = 'notes_data'` got `SQLITE_AUTH`.

**Cause.** Every word was taken for a table.

**Fix.** Only words count that stand where a table of a join can.

**Test.** `sqlite.TestOnlyATableCountsInAJoinByName`.

**Cost.** A common table expression with the very name of an existing shadow table is still taken for that table.
