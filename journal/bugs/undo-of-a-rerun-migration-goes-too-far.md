# The undo of a migration that a restore had run took back earlier ones too

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** After a restore with `--migrate`, `--before-migration 004` on a held database exited with 0, and it lacked 003 too.

**Cause.** A restore runs them all in its file, so no state between them is saved, and all have one bookmark.

**Fix.** That undo is refused if an earlier one would not run again. The refusal names that one.

**Test.** `TestTheUndoOfAMigrationThatARestoreRanTakesBackNoOther` in `test/backup`.

**Cost.** None.
