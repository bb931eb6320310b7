# A migration's ALTER COLUMN checked foreign keys that its file had turned off

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A file turned foreign keys off, and changed the type of a child's column and then of its parent's. Every database refused it
with `SQLITE_CONSTRAINT`, since the keys do not match between the two statements. Nothing was changed.

**Cause.** No `ALTER COLUMN` was thought to need a setting of foreign keys, so a file with nothing else ran with them on.

**Fix.** An `ALTER COLUMN` that stands where they are off needs them off. They are checked at the file's end.

**Test.** `migrate.TestAlterColumnHasForeignKeysOffIfItsFileSaysSo`.

**Cost.** Such a file is now refused if it also changes rows while foreign keys are on, and must be split in two.
