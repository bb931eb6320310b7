# A dry run passed an ALTER COLUMN that the real run refused

Status: fixed

**Found by.** A tester of [the fix for `ALTER COLUMN` with foreign keys off](alter-column-ignores-foreign-keys-off.md).

**How it showed.** One file gave a column a foreign key that a row broke. The next turned foreign keys off, and deleted that row. The dry run said that no
database would fail. The real run failed at the first file.

**Cause.** The first file was thought to need no setting of foreign keys, so the dry run put it in the second's transaction, where they were off.

**Fix.** A file with an `ALTER COLUMN`, and nothing that needs them off, needs them on.

**Test.** `migrate.TestARehearsalDoesNotTurnForeignKeysOffForAnAlterColumn`.

**Cost.** A dry run stops between two such files, and says so.
