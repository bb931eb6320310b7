# A crafted import could hold a CPU and its name long after its time limit

Status: fixed

**How it showed.** A file of 8 KB kept an import's check running far past its limit of 20 s, also after the client had
left.

**Cause.** The check (`sqlite/verify.go`) evaluates the file's own expressions. Values are held to 32 KiB there, but one
`LIKE` on such values takes a good part of a second, an index may have a thousand, and SQLite looks for an interruption
only between rows.

**Fix.** The check is cut short at its limit, as [a tenant's own calls](tenant1-function-cannot-be-stopped.md) are.

**Test.** `sqlite.TestVerifyKeepsItsTimeLimit`.

**Cost.** None beyond that fix's. The check still runs up to its limit after its client has left.

**Found by.** The search for bugs in 31ebb87.
