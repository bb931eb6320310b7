# Undoing a migration gave a database the export of an earlier one of its name

Status: fixed

**How it showed.** A database was exported and deleted, and its name given to another customer. The guide's steps for undoing a migration put the first
customer's rows in its place, and exited 0.

**Cause.** They matched files by name alone.

**Fix.** They compare the ids in the two manifests, and keep a list of the ids that they have themselves restored. Any other database is left alone, and
named at the end.

**Test.** `cli.TestAnUndoGivesNoDatabaseTheExportOfANamesake`.

**Cost.** A database that was imported from the backup in some other way must be mended by hand.

**Found by.** A tester of the operator's tools.
