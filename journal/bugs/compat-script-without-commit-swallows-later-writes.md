# The serverless client's later writes joined a script that lacked its COMMIT

Status: fixed

**Found by** the tester of [the fix for other clients](script-without-commit-is-acknowledged-and-lost.md).

**How it showed.** With its `compat` API, `executeMultiple("BEGIN; INSERT ...")` and a later `execute()` succeeded, and `close()` rolled both back.

**Cause.** Unlike `@libsql/client`, it keeps its stream, so the transaction stayed open, as on one connection of SQLite.

**Fix.** This client's script is refused, before any of it runs, if it has statements behind a `BEGIN` or `SAVEPOINT` that it leaves open.

**Test.** `TestNoWriteJoinsAScriptWithoutItsCommit`.

**Cost.** Its own `exec()` sends the same bytes, so a program that commits such a script in a later call must now send the `BEGIN` by itself. Both its `transaction()`s do.
