# After db.Exec("BEGIN"), Go's pool can give the next statement to another connection

Status: open

Also: idle-database-forgets-gos-begin, which is mended.

**Found** while fixing [the same on one connection](script-without-commit-is-acknowledged-and-lost.md), and by the tester of that fix.

**How it showed.** Another goroutine held the connection that had sent the `BEGIN`, and the statements that were meant for the transaction committed one by one.
So did all but the first on that same connection, after a pause of five seconds.

**Cause.** That `BEGIN` has the bytes of `db.Begin()`, and the other connection has had no part in it. A pool on stock SQLite does the same.

**What is mended.** A write waits for that transaction's lock. If another goroutine has taken the connection, the stream has by then been closed with nothing behind its `BEGIN`, which no `sql.Tx` does.
The leader then refuses that token's plain writes in Go, until a `COMMIT` or `ROLLBACK`, or for five seconds from the first refusal. The connection's own five seconds now start at its first refusal too.
`TestNoWriteCommitsThatGosPoolHasPartedFromItsBegin` and `TestGoIsRefusedEveryStatementBehindItsPoolsBeginAfterAPause` show both.

**Cost.** Other goroutines' writes get `NOT_APPLIED` meanwhile. A sound program meets that only if the network loses all calls behind a `BEGIN`, its `ROLLBACK` too, and delivers the `close` while it is still open.

**What was undone.** a424106f also refused them after such a transaction had timed out. But a `BeginTx` that is cancelled leaves one too. With one in 50 cancelled, the tester of the fix saw 908 of 937
sound writes refused (cancelled-go-transactions-stop-plain-writes).

**What remains, and why no node can fix it.** So a write commits if the `BEGIN`'s connection lies idle in the pool, or the leader has changed. A read on another connection runs at once, as it must
beside a `sql.Tx` that has just begun. And a program gets through that pauses for 30 s, or ignores the refusals for five, since one that stops at the first sends no `ROLLBACK`.

**Test.** `TestGoRunsNothingOutsideTheTransactionOfItsPool`, which is expected to fail.
