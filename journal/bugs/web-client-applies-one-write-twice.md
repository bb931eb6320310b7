# A browser's own repeat applied a write twice

Status: fixed

**Found by** the tester of connectors.

**How it showed.** One `execute()` of `@libsql/client/web` took 100 from an account twice, when the node that forwarded it was killed.

**Cause.** Browsers send a POST again if a reused connection closes without an answer, and the client sends no key.

**Fix.** Such a write is not run, but redirected to a URL with a new key, so the browser's repeat has it too. Sending the answer's head early would also stop the repeat, but not if the connection broke first.

**Test.** `TestPlainHTTP`.

**Cost.** A browser's write takes a redirect and its preflight, and records a key. A call that keeps its stream, as the serverless client's do, is covered only after `cluster upgrade`.
