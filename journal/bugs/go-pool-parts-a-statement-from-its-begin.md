# After db.Exec("BEGIN"), Go's pool can give the next statement to another connection

Status: open

Also: idle-database-forgets-gos-begin, which is mended.

**Found** while fixing [the same on one connection](script-without-commit-is-acknowledged-and-lost.md), and by the tester of that fix.

**How it showed.** Another goroutine held the connection that had sent the `BEGIN`, and the statements that were meant for the transaction committed one by one.
So did all but the first on that same connection, after a pause of five seconds.

**Cause.** That `BEGIN` has the bytes of `db.Begin()`, and the other connection has had no part in it. A pool on stock SQLite does the same.

**What is mended.** A write waits for that transaction's lock. By its turn the stream has been closed or has timed out with nothing behind its `BEGIN`, which no `sql.Tx` does.
The leader then refuses that token's plain writes in Go, until a `COMMIT` or `ROLLBACK`, or for five seconds from the first refusal. The connection's own five seconds now start at its first refusal too.
`TestNoWriteCommitsThatGosPoolHasPartedFromItsBegin` and `TestGoIsRefusedEveryStatementBehindItsPoolsBeginAfterAPause` show both.

**Cost.** Other goroutines' writes get `NOT_APPLIED` meanwhile. So do those that have waited behind a sound `db.Begin()` which sent nothing for five seconds.

**What remains, and why no node can fix it.** A read on another connection runs at once, as it must beside a `sql.Tx` that has just begun, and both have the same bytes.
So it is for a write if the leader has changed in between, and no `close` has come, or after a pause of 30 s, which no transaction survives. And a program that ignores the refusals for five seconds gets through, since one that stops at the first sends no `ROLLBACK`.

**Test.** `TestGoRunsNothingOutsideTheTransactionOfItsPool`, which is expected to fail.
