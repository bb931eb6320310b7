# A read with one slow function holds up its database's writes for 30 s

Status: open

**Found by.** A developer, while checking the documents against the promises. It is what is left of [a function that could not be stopped](bug-tenant1-function-cannot-be-stopped.md).

**How it showed.** A read-only call ran `instr()` on two texts of some megabytes. A write to that database was answered only when the read had used up its time limit:
on five real nodes, after 29 s. Other reads went on.
So it was in `BEGIN DEFERRED` and in `BEGIN TRANSACTION READONLY`, as the first statement. Reports are promised to hold up no writer.

**Cause.** A read begins in its database's turn, and moves to a snapshot once it has shown itself to be long. SQLite lets it be moved only where its program jumps,
and inside a function it does not.

**What was tried.** Nothing was built. Left to try: cut such a read short as soon as it is overdue for its move, as is done at the time limit, and start it again on a
snapshot. That discards the writer's connection, which the turn's earlier calls have used.

**Test.** `database.TestASlowFunctionInAReadHoldsUpNoWriter`, which is expected to fail.
