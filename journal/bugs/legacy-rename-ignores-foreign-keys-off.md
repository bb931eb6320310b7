# A migration that renamed a table under `legacy_alter_table` emptied another

Status: fixed

**How it showed.** A file turned foreign keys off and `legacy_alter_table` on, renamed a table, made a new one of its name, turned foreign keys on, copied the
rows and dropped the old table. `sqlite3` keeps the rows that refer to it. Flotilla deleted them in every database, and exited 0.

**Cause.** A migration is one transaction, with the one setting of foreign keys that its statements need. No `ALTER TABLE RENAME` was thought to need
any, so this file ran with them on. But once [that PRAGMA was allowed](promise2-parts-of-sqlite-are-refused.md), references follow a rename only if they
are on. 31ebb87 refused the PRAGMA.

**Fix.** After a mention of that PRAGMA, a rename needs the setting that is then in force. So this file is refused, and can be split in two.

**Test.** `migrate.TestALegacyRenameHasTheForeignKeysThatItsFileSet`.

**Cost.** None known.

**Found by.** A tester of the operator's tools.
