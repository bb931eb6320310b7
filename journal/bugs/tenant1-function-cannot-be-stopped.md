# One slow SQL function could stop its database for hours

Status: fixed

**How it showed.** One `SELECT instr(...)` of a read-only token, on values built to make it take quadratic time, stopped
its database for many minutes. Reads and writes got no answer, the token could not be revoked, and status said healthy.

**Cause.** SQLite looks for an interruption only where its program jumps. `replace`, `trim`, `unhex`, `LIKE`, `GLOB`,
`json_patch` and FTS5's `snippet` do the same as `instr`, and so does a long expression with no function in it. So
replacing functions would not have been enough.

**Fix.** A call into SQLite that has worked for 25 ms more, after its time was up or it was interrupted, is cut short: a
signal makes its thread jump out (`sqlite/cut.c`). That never happens inside Go, the allocator or one of SQLite's global
mutexes, nor once the statement's own commit has begun to write. The allocator keeps a list of each connection's memory, which is freed
without SQLite, and the connection is opened again. The caller sees the usual error and a transaction that was rolled back.

A query can also commit on its way, as with FTS4's `optimize()`, and go on into a slow function. At first that was never
cut short, having written, so a token that may write could still stop its database for hours. Now it is, and its whole
call is taken back and fails, as when SQLite itself stops such a query.

**Test.** `sqlite.TestEveryStatementKeepsItsTimeLimit` and the rest of `cut_test.go`;
`database.TestASlowFunctionKeepsTheTimeLimit` and `TestASlowFunctionAfterACommitKeepsTheTimeLimit`.

**Cost.** 16 bytes more for each of SQLite's allocations. The upkeep of the list was lost in the noise of
`BenchmarkPosting` on a busy machine. One thread that wakes 20 times a
second, and the signal `SIGVTALRM`. Such a function still cannot be paused, so it has its 30 s, and [its database may wait
that long](slow-function-holds-up-writers.md). So does the answer to a revocation, but not that to a deletion. Whatever is set on a connection must be set again in `Conn.reopen`.

**Found by.** The search for bugs in 31ebb87.
