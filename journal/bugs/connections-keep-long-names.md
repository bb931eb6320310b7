# Waiting transactions keep long names, in no account

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A read-only token opened 123 transactions, and sent each an unfinished `CREATE TABLE` with a name of 16 MB. A node of 3 GiB then
kept 1,971 MiB, none of it as a loan, and peaked at 2,217 MiB before it refused more. It was not killed.

**Cause.** The authorizer kept the names that it had seen until the connection compiled its next statement. They are in Go's heap, and only SQLite's
memory is counted for a transaction that waits. The error of the last statement that failed and committed was kept likewise.

**Fix.** A connection forgets both at the end of each call (`sqlite.Conn.Leave`).

**Test.** `sqlite.TestAConnectionKeepsNoLongTextBetweenSessions`.

**Cost.** None.
