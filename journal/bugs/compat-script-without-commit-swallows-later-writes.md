# The serverless client's later writes join a script that lacks its COMMIT

Status: open

**Found by** the tester of [the fix for other clients](script-without-commit-is-acknowledged-and-lost.md).

**How it shows.** With its `compat` API, `executeMultiple("BEGIN; INSERT ...")` and a later `execute()` succeed, and `close()` rolls both back.

**Cause.** Unlike `@libsql/client`, it keeps its stream, so the transaction stays open, as on one connection of SQLite.

**Left to try.** Its own `exec()` sends the same bytes, and sound programs commit afterwards. Refusing both would end the loss, and break those.

**Test.** `TestNoWriteJoinsAScriptWithoutItsCommit`, which is expected to fail.
