# A named ROLLBACK was taken for something else

Status: fixed

**How it showed.** `ROLLBACK TRANSACTION name` was recorded as a commit, so a client that asked again was told that it
had committed. In a migration, `ROLLBACK TRANSACTION "to"` passed the filter, and what followed it committed. The shell
misreported what such a script had rolled back.

**Cause.** SQLite allows a name there, and ignores it. Three readers of SQL each had their own idea of the grammar, and
two dropped the quotes first. They also folded the case of savepoints' names beyond ASCII, which SQLite does not.

**Fix.** One reader, in `sqlite/verb.go`, follows SQLite's grammar, and the migrations and the shell use it. It cannot
ask SQLite, since a node that words a refusal has no connection.

**Test.** `database.TestANamedRollbackIsARollback`, `TestRollbacksAreFollowedAsSQLiteDoesThem` in
`cmd/flotilla`, `migrate.FuzzMigration`, and `sqlite.FuzzScanner`, which runs each statement and compares what it does
with its verb.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
