# A transaction on a stream that closes was acknowledged, and rolled back

Status: fixed

Also: go-pool-begin-over-http-commits-half.

**Found by** the tester of clients.

**How it showed.** `executeMultiple("BEGIN; INSERT ...")` succeeded and stored nothing. After Go's `db.Exec("BEGIN")`, statements committed one by one.

**Cause.** Only a `BEGIN` that was alone in a closing call was refused. Sockets and Go close in a later message.

**Fix.** The request that begins such a transaction is refused, or its first write. Go may open a stream into a transaction only with the text of `db.Begin()`.
Where `db.Exec` sends that text, [the next statement is refused](../decisions/client-transactions.md#gos-pool).
That waits for `cluster upgrade`: beside older nodes, a first version refused sound statements (go-pool-is-refused-during-an-upgrade).

**Test.** `TestNoWriteIsAcknowledgedThatTheEndOfItsStreamRollsBack` and `TestGoIsRefusedWhatItsPoolWouldDrop`.

**Cost.** The first two calls of a Go transaction go through `net/http`, which was not measured. If the network loses all calls after a sound `BEGIN`, that connection's plain statements fail for five seconds.
[Another entry](go-pool-parts-a-statement-from-its-begin.md) has the statements that the pool gives to other connections.
