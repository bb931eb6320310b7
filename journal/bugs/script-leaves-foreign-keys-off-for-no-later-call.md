# After `executeMultiple()` had left foreign keys off, a later call could cascade

Status: fixed

**How it showed.** A script of `@libsql/client` turns foreign keys off, rebuilds a table, and does not turn them on. The next call has them on, and its `DELETE ... WHERE` deletes that row's children. On a `file:` URL it does not.

**Cause.** The script's stream ends with it. A program that means the cascade sends the same bytes, so no node can serve both.

**Fix.** The script is refused before it runs, unless it is a dump: see [the decision](../decisions/stock-clients.md#an-off-that-is-left-standing).

**Cost.** A script that followed 0.1.0's guide needs `PRAGMA foreign_keys = ON` as its last line.

**Test.** `database.TestAScriptThatLeavesForeignKeysOffIsRefused`. `TestActionsRunForAClientThatCannotTakeForeignKeysToBeOff` has the sound uses.

**Found by.** The fixer of foreign keys.
