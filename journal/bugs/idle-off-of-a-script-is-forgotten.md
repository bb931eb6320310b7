# A script turned foreign keys off for the next call, which then cascaded

Status: fixed

**How it showed.** A script of `@libsql/client` turned foreign keys off, and copied a table. The next call had them on, and its `DELETE ... WHERE` or `REPLACE` emptied the children. On a `file:` URL it does not.

**Cause.** Any statement behind the `OFF` passed for the one that it was meant for.

**Fix.** When such a script ends, its writes are compiled with foreign keys on and off. If no program differs, and it dropped or altered no table, the `OFF` can only be meant for later calls, and counts as
[missed](../decisions/changing-tables.md#one-rule-for-an-off-that-is-missed): no action runs for that token. After [a script that did need it](script-leaves-foreign-keys-off-for-no-later-call.md), or a dump, none runs for a `DELETE` or `REPLACE` that reads a copy of its table.

Since then [every script that leaves its `OFF` standing is refused](script-leaves-foreign-keys-off-for-no-later-call.md), and this guess is deleted.

**Test.** `database.TestNoActionRunsForAClientWhosePragmaWasRefusedOrDropped` and `TestAScriptThatLeavesForeignKeysOffIsRefused`. `TestActionsRunForAClientThatCannotTakeForeignKeysToBeOff` has the sound uses.

**Cost.** Those statements are refused for ten minutes, or until an `ON`, even where the cascade is meant. The writes of a script that leaves its `OFF` standing are compiled twice more, if they are within 16 KiB.

**Found by.** The fixer of foreign keys.
