# After `executeMultiple()` has left foreign keys off, a later call can cascade

Status: open

**How it showed.** A script of `@libsql/client` turned foreign keys off, and copied a table. The next call had them on, and its `DELETE` or `REPLACE` emptied the children. On a `file:` URL it does not.

**Cause.** The script's stream ends with it, as that client's documents and ours say.

**What was tried.** A `DELETE` of all rows that would cost children is now refused for ten minutes, or until an `ON`, as after a dump. To refuse every action [was tried, and undone](../decisions/changing-tables.md#one-rule-for-an-off-that-is-missed).
No node can do better: a program that follows 0.1.0's guide sends the same script, and then the same `DELETE ... WHERE` with a cascade that it means. Refusing either stops that program, and keeping the `OFF` leaves it orphans.

**Test.** `database.TestARefillAfterAScriptThatLeftForeignKeysOffKeepsTheChildren`, whose `REPLACE` is expected to fail.

**Found by.** The fixer of foreign keys.
