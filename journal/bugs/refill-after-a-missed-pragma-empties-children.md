# A lost PRAGMA foreign_keys = OFF let a refill empty child tables

Status: fixed

Also: go-refill-after-foreign-keys-off-empties-children, js-refill-after-foreign-keys-off-empties-children, native-refill-after-foreign-keys-off-empties-children, accepted-off-is-lost-once-a-key-exists, off-through-an-old-node-empties-children.

**Found by** the tester of known issues, and the tester of clients.

**How it showed.** The PRAGMA succeeded and ended with its stream. A `DELETE` or `REPLACE` of the parents then cascaded. A rebuild in several calls also lost rows that were written between its copy and its drop.

**Cause.** The database remembered the PRAGMA, and guessed from a later statement's shape whether it relied on that.

**Fix.** The PRAGMA is refused if its stream may end and its call does not use it, and so are `query_only`, `recursive_triggers` and `legacy_alter_table`.
A first version also dropped the notes on stray PRAGMAs. The reviewer showed that a program which catches the refusal, or does not await it, then lost rows that 0.1.0 kept.
So the notes stay, and a refused `OFF` makes one too.
It also took the PRAGMA while no foreign key had an action. The tester of that fix made the key afterwards, and lost the children.
Outside a transaction, `DROP TABLE` fails if a `__new_` copy from an earlier call has other rows, as far as the columns that keep their name and type show.

**Test.** `TestAPragmaThatWouldEndUnusedIsRefused`, `TestARefillThatIgnoresTheRefusalOfItsPragmaKeepsTheChildren`, `TestARefillThatTakesForeignKeysToBeOffKeepsTheChildren`, `TestARebuildInSeveralCallsLosesNoWrite` and `drizzle-kit.test.js`.

**Cost.** drizzle-kit needs `dialect: "turso"` to rebuild a table. For ten minutes after a refused `OFF`, a `DELETE` of all rows that is meant to cascade needs `PRAGMA foreign_keys = ON` first. The drop of a copied table reads both tables. [A later fix](pragma-that-was-used-ends-with-its-stream.md) widens that to every action.
