# After half a surrogate pair, the rest of a transaction committed by itself

Status: fixed

**Found by.** A tester of [the fix for text that is not UTF-8](text-that-is-not-utf8-is-changed.md), which caused it.

**How it showed.** With `@tursodatabase/serverless`, a transaction wrote three rows. The second had a string that was cut inside an emoji, and the application caught
that error. The first row was lost, the third was committed at once, and `COMMIT` failed. On a WebSocket such a string closed the socket, with all its streams.

**Cause.** The whole call got HTTP 400, after which [that package forgets its stream](serverless-client-leaves-its-transaction.md).

**Fix.** Only the statement fails, with `SQLITE_MISMATCH`, and its transaction goes on. Bytes that are not UTF-8, which no stock client sends, still make a call malformed.

**Test.** `database.TestHalfASurrogatePairFailsOnlyItsStatement`, and a case in `test/clients/js/serverless.test.js`.

**Cost.** SQL and arguments are read once more, which was not measured. A socket is still closed if it is to store such SQL, and over HTTP `@libsql/client` then reports `SQL_NOT_FOUND`.
