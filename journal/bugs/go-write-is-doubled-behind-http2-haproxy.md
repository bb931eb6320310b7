# Behind `deploy/haproxy.cfg` with TLS, a write in Go was applied twice when a node died

Status: fixed

**How it showed.** Over six kills, 8 of 23,893 calls of `db.Exec` were applied twice, and none had an error. That was HAProxy 3.0.

**Cause.** From 2.8 on, HAProxy offers HTTP/2. When a node dies with a call, it resets the client's stream with `REFUSED_STREAM`, which means that nothing was processed. Go then sends the call again by itself.

**Fix.** `alpn http/1.1`. [An operator's own configuration](go-repeats-what-a-proxy-calls-unprocessed.md) needs that too.
By the code, `flotilla`'s own requests could be repeated so, and it now speaks only HTTP/1.1.

**Test.** `deploy.TestHAProxyDeclinesHTTP2` and `client.TestAClientDeclinesHTTP2`.

**Cost.** A connection for each call that is under way, as with HAProxy 2.6.

**Found by.** The tester of clients.
