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

**What remains, and why no node can fix it.** The driver's `Begin()` sends `Exec("BEGIN")`, and a call on another connection has no baton and names no goroutine. So each remaining case has a sound twin,
in which one goroutine calls `db.Begin()` and another sends the statement. The nodes get the same bytes at the same times, and the twin's statement must run by itself.

| What still runs outside | The twin's `sql.Tx` | To refuse it would refuse |
|---|---|---|
| A read on another connection | Has just begun | Reads beside any transaction's start |
| A write, while the `BEGIN`'s connection lies idle in the pool | Was cancelled in `BeginTx`, or is slow to send its first statement | Nearly all writes, as was seen above |
| A write after a change of leader | Was lost with that leader, ahead of its first statement | Writes after any failover, since the new leader knows of no `BEGIN` |
| A write after a pause of 30 s, or after five of refusals | Belongs to a program that has since been mended, or met the cost above | That token's writes for good: a program that stops at the first refusal sends no `ROLLBACK` |

To hold the statement until the twins differ does not help: the first program waits for its answer, and so does a `sql.Tx` that needs it. To run it inside the transaction would lose the twin's write at a `ROLLBACK`.

**On a file** a program goes wrong in the same way only if another goroutine takes the connection. With one goroutine that sends a refused write again, the write joins the transaction there, and here it commits by itself after five seconds.
This was once listed as no bug of ours, on the first row alone, until a language model's check ran the last.

**Test.** `clients.TestGoRunsNothingOutsideTheTransactionOfItsPool` has that program, and is expected to fail.
