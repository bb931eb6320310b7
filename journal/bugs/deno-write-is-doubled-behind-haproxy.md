# Deno's own repeat applied a write twice

Status: fixed

**How it showed.** Over ten kills behind HAProxy, 13 of 39,857 calls of `execute()` on Deno 2.9 were applied twice, and told success. Node.js and Bun doubled nothing.

**Cause.** Deno's `fetch` sends a POST again if a reused connection closes without an answer, [as browsers do](web-client-applies-one-write-twice.md). Only those were redirected to a URL with a key.

**Fix.** So is a call whose `User-Agent` is Deno's.

**Test.** `api.TestAWriteOfDenosIsRedirectedToAKey` and `fastpath.TestOnlyPlainRequestsAreTaken`. Deno itself was run only with the tester's script.

**Cost.** That of browsers: a redirect and a key for each write, and `OUTCOME_UNKNOWN` in place of `NOT_APPLIED`. Deno's reads leave the fast path too. A program that sets another `User-Agent` must send its own key.

**Found by.** The tester of clients.
