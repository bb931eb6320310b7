# After a refused `ROLLBACK`, a connection failed every statement for good

Status: fixed

**How it showed.** With `@tursodatabase/serverless`, an error rolled a transaction back, and the client's `ROLLBACK` met an outage and got `NOT_APPLIED`. Every
later transaction on that connection got `SQLITE_ABORT`.

**Cause.** [The fix for a stream that stayed in an ended transaction](stream-stays-in-an-ended-transaction.md) covered only a transaction that might have
committed, and not one that was known to have ended, or was read-only.

**Fix.** It covers any transaction.

**Test.** `database.TestAStreamThatWillGoOnSaysThatItIsInAutocommitMode`.

**Cost.** A read-only transaction that is given up in this way keeps its snapshot until it has been idle for 30 s, and a second `ROLLBACK` finds no transaction.

**Found by.** A tester of the fix for a stream that stayed in an ended transaction.
