# A deleted database kept its history for up to twice `--keep`

Status: fixed

**Found by.** The tester of the archive.

**How it showed.** A row that was deleted 105 s earlier could be exported, with `--keep 60s`.

**Cause.** Only a leader swept a history.

**Fix.** A steward sweeps those that have ended too.

**Test.** `saver.TestTheHistoryOfADeletedDatabaseGoesOnExpiring`.

**Cost.** One listing a day for each deleted database and cell.
