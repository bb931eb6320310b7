# `@libsql/client` throws on a large integer after its write has committed

Status: fixed only in the sense that it is no bug of Flotilla's: the same program goes wrong on a SQLite file

**How it showed.** `INSERT ... RETURNING` of an integer beyond 2^53 throws a `RangeError`, and the row is there.

**Cause.** The client cannot make a JavaScript number of it.

**What was tried.** No node can refuse it: the client sends the same request with `intMode: "bigint"`, and then reads the answer.

**Test.** `clients.TestALargeIntegerThrowsAfterItsCommitAsOnAFile` runs it with a `file:` URL too.

**Found by.** The reader of the project's own list of known bugs.
