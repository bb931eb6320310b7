# Go repeats a write if a proxy wrongly says that it was not processed

Status: open

**How it shows.** As in [the bug of `deploy/haproxy.cfg`](go-write-is-doubled-behind-http2-haproxy.md), behind an HAProxy of the operator's own that offers HTTP/2.

**Cause.** The repeat has the bytes of a second, equal write, and the node sees only the proxy's HTTP/1.1.

**What was considered.** To redirect Go's writes to a URL with a key, as a browser's are. No node can tell such a proxy from a sound one, and HAProxy need add no header, so that would take every write in Go.
Each would cost a second round trip, and get `OUTCOME_UNKNOWN` [in place of `NOT_APPLIED`](browsers-repeat-is-told-not-applied.md), on which programs retry. It was not built.

**Test.** `clients.TestGoWritesOnceBehindAProxyThatHasItRepeatACall`, which is expected to fail.

**Found by.** The tester of clients.
