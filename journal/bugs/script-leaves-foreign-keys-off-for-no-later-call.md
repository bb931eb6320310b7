# After `executeMultiple()` has used foreign keys off and left them so, a later call can cascade

Status: open

**How it shows.** A script of `@libsql/client` turns foreign keys off, rebuilds a table, and does not turn them on. The next call has them on, and its `DELETE ... WHERE` deletes that row's children. On a `file:` URL it does not.

**Cause.** The script's stream ends with it, as that client's documents and ours say.

**What is mended.** [No action runs after a script that had no use for its `OFF`](idle-off-of-a-script-is-forgotten.md). After any other, a `DELETE` of all rows is refused, and so is a `DELETE` or `REPLACE` that reads a copy.
A script that fails, or has over 16 KiB of writes, is taken to have had a use.

**Why no node can fix the rest.** A program that follows 0.1.0's guide sends that very script, and then the same `DELETE ... WHERE` with a cascade that it means. To refuse either stops that program, and to keep the `OFF` leaves it orphans.
The refusal [was tried, and undone](../decisions/changing-tables.md#one-rule-for-an-off-that-is-missed).

**Test.** `database.TestARefillAfterAScriptThatLeftForeignKeysOffKeepsTheChildren`, whose last `DELETE` is expected to fail.

**Found by.** The fixer of foreign keys.
