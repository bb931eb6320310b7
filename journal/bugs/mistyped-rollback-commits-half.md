# A mistyped `ROLLBACK` dropped a transaction, and the rest committed

Status: fixed

**Found by.** Two testers, of the drivers and of other projects' bug reports.

**How it showed.** `ROLLBACK SAVEPOINT fee`, a syntax error in SQLite, succeeded in all three clients and in `flotilla sql`. A credit was stored without its debit.

**Cause.** The clients took any text that began with `ROLLBACK` and lacked `TO` for a whole rollback, and sent their own. So did `COMMIT` and `END`.

**Fix.** If such a text has anything behind its first word but `TRANSACTION`, a node first compiles it, as `EXPLAIN` on a stream of its own. An error leaves the transaction open. Sending it within the transaction would not do: a node answers a `ROLLBACK` of a lost one without compiling it.

**Test.** `drivers.TestCasesOfAllClients`, and `TestRandomProgramsAgreeWithAFile`.

**Cost.** One more call for such a text.
