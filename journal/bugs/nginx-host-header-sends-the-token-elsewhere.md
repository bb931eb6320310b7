# Behind a proxy, a client was sent elsewhere with its token

Status: fixed

Also: haproxy-behind-tls-hands-out-http-urls, and nginx-for-websockets-sends-the-token-elsewhere, where only `Connection: upgrade` shows the proxy.

**Found by** the tester of clients.

**How it showed.** The serverless client followed a `base_url` to its own machine, to port 80, or to plain HTTP. A new database's `url` was plain HTTP too.

**Cause.** The node took its URL from `Host` and `X-Forwarded-Proto`, which proxies rewrite. `deploy/haproxy.cfg` overwrote `https`.

**Fix.** If a request shows a proxy, a `base_url` comes only from `--public-url`. In a secure cluster a new database's `url` takes a proxy's word only for `https`, or for a loopback address with its port. HAProxy keeps `https`.

**Test.** `TestOriginIsKnownOrEmpty` and `transactions.test.js`.

**Cost.** Behind a proxy, that client's interactive transactions need the flag.
