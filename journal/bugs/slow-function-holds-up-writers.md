# A read with one slow function holds up its database's writes for 30 s

Status: fixed

**Found by.** A developer, while checking the documents against the promises. It is what is left of [a function that could not be stopped](tenant1-function-cannot-be-stopped.md).

**How it showed.** A read-only call ran `instr()` on two texts of some megabytes. A write to that database was answered only when the read had used up its time limit:
on five real nodes, after 29 s. Other reads went on.
So it was in `BEGIN DEFERRED` and in `BEGIN TRANSACTION READONLY`, as the first statement. Reports are promised to hold up no writer.

**Cause.** A read begins in its database's turn, and moves to a snapshot once it has shown itself to be long. SQLite lets it be moved only where its program jumps,
and inside a function it does not.

**Fix.** Such a read is cut short as at its time limit, once it has worked for 25 ms past its move, and starts again on a snapshot. A transaction that has not written goes with it.
The cutter looks every 50 ms, so that still keeps the writer for about 0.2 s, and a queue of such reads would add up. So for the next 30 s the database's reads begin on a snapshot.

**Test.** `database.TestASlowFunctionInAReadHoldsUpNoWriter` and `TestATransactionOutlastsTheMoveOfASlowFunction`.

**Cost.** The writer's connection is opened anew. During those 30 s each read costs a connection and a thread.
