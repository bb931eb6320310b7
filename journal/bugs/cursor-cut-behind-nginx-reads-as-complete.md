# A large cursor lost rows

Status: fixed

Also: steady-reader-loses-a-cursors-rows.

**Found by** the tester of clients, and the tester of large databases.

**How it showed.** Behind nginx, a cursor whose node was killed read as a whole, shorter result. With no fault, a slow reader at another node than the leader got an error after two minutes.

**Cause.** nginx asks in HTTP/1.0, where an answer without a length ends with its connection. The leader gave up on a file of rows whose turn had not come.

**Fix.** In HTTP/1.0 a spooled cursor has a `Content-Length`. Its files wait for as long as the slowest client may take over the largest cursor.

**Test.** `TestPlainHTTP`, `TestAPatientFileWaitsForItsReader` and `TestAPatientFileWaitsThroughARelay`.

**Cost.** A node that is paused amid a cursor keeps that cursor's files open at the leader for up to nine hours.
