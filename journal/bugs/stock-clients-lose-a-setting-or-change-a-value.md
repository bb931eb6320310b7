# Stock clients lost a setting, or changed what they were given, without an error

Status: fixed

Also: script-loses-its-recursive-triggers, go-connectors-pragma-ends-with-its-first-use, counter-gives-zero-after-another-write, native-exec-swaps-limit-and-offset, go-text-that-is-not-utf8-is-changed.

**Found by** the tester of clients, who ran each program on a file too.

| How it showed | Cause | Fix |
|---|---|---|
| A script turned `recursive_triggers` or `query_only` on, and later calls had it off | Only foreign keys had to be turned back | Any setting that a script leaves is refused. `ignore_check_constraints` counts too, since without it `INSERT OR IGNORE` drops a row |
| A Go `Connector` turned foreign keys off in its second statement, and a later `REPLACE` cascaded | With a baton the stream seemed to last, but the pool drops it | The `OFF` is noted as missed until an `ON`, so the token's other streams set off no action. It is not refused, since a `sql.Conn` keeps it. The other settings are |
| `last_insert_rowid()` stored 0 behind an upsert that had updated | Any `INSERT` counted as setting it | A write that would store that 0 is refused, unless it also asks `changes()`. So is a read behind an `UPDATE` or `DELETE`, unless its call also reads `changes()`, as wrappers do after each write |
| The native package's `exec()` sent `LIMIT a, b` as `LIMIT a OFFSET b`, and a `DELETE` took the wrong rows | The package prints each statement anew | Its writes with `OFFSET` are refused, since both spellings arrive alike. [Reads stay wrong](native-client-swaps-limit-and-offset.md) |
| Go stored Latin-1 text with U+FFFD in place of its bytes | `encoding/json` replaces them | It writes that as an escape, and the real character as it is. The escape is refused, and in SQL the character too |

**Tests.** `database/changed_test.go`.

**Cost.** A sound `LIMIT a OFFSET b` in a write of that package is refused too, and so are those other settings on a `sql.Conn`, which 0.2 took. Each call of the Go driver is searched for the escape.
Go cannot send a real U+FFFD in its SQL, and must use `char(65533)` or an argument. A write that asks `changes()` behind an upsert that has updated can still store 0, where a file stores an earlier row's id.
