# After db.Exec("BEGIN"), Go's pool can give the next statement to another connection

Status: open

**Found** while fixing [the same on one connection](script-without-commit-is-acknowledged-and-lost.md).

**How it shows.** Another goroutine holds the connection that sent the `BEGIN`. The statements that were meant for the transaction commit one by one.

**Why no node can fix it.** That `BEGIN` has the bytes of `db.Begin()`, and the other connection has had no part in it. A pool on stock SQLite does the same.

**Test.** `TestGoRunsNothingOutsideTheTransactionOfItsPool`, which is expected to fail.
