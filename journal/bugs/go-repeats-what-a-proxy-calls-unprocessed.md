# Go repeated a write if a proxy wrongly said that it was not processed

Status: fixed

**How it showed.** As in [the bug of `deploy/haproxy.cfg`](go-write-is-doubled-behind-http2-haproxy.md), behind an HAProxy of the operator's own that offers HTTP/2.

**Cause.** The repeat has the bytes of a second, equal write, and the node sees only the proxy's HTTP/1.1.

**A wrong guess.** We took it that no node can tell such a proxy from a sound one, so that a redirect would cost every write in Go. But Go's default `User-Agent` is `Go-http-client/1.1` or `Go-http-client/2.0`, by the protocol that it speaks, and proxies pass it on.

**Fix.** The driver's writes outside a transaction are redirected to a URL with a key, as a browser's are, unless its `User-Agent` is the first of those. Within a transaction a repeat uses its baton twice, which loses the transaction or replays its commit.

**Cost.** In HTTP/2, or with a `User-Agent` of the program's own: a second round trip, a stored key, and `OUTCOME_UNKNOWN` [in place of `NOT_APPLIED`](browsers-repeat-is-told-not-applied.md).

**Test.** `clients.TestGoWritesOnceBehindAProxyThatHasItRepeatACall`, whose proxy now speaks HTTP/2, and `api.TestAWriteThatItsRuntimeMayRepeatIsRedirectedToAKey`.

**Found by.** The tester of clients.
