# An undo half runs if its mark has no word that Flotilla knows

Status: open

**How it showed.** A `DELETE` under `-- Rückwärts` is accepted as part of the migration.

**Cause.** Any comment can be some tool's mark, and the same text can be a sound file for `sqlite3`.

**What was tried.** English words for undoing are refused, and so is a file that drops a table of which it has only made sure. No rule can tell the rest from prose.

**Test.** `migrate.TestAnUndoHalfWithoutAKnownWordIsRefused`.

**Found by.** Its fixer, as what remains of [a wider bug](migrate-runs-an-undo-half-in-another-spelling.md).
