# A stranger with no token could take all of a node's memory

Status: fixed

**How it showed.** 9,000 requests with thousands of empty headers each, or 5,000 WebSockets with a deeply nested `hello`, took a node past 3 GB. Unfinished TLS hellos were suspected of the same.

**Cause.** Each connection had limits in bytes received, which are far from bytes held, and nothing bounded their sum.

**Fix.** A head has at most 200 lines, a WebSocket message 96 levels, and a TLS message about 32 KiB. Connections that have shown no good token share 256 MiB, in which each counts for the most that its stage can hold: in a TLS handshake,
in the fast path, or in `net/http`. When that is used up, or the node's connections are, newcomers wait and the oldest stranger is closed, once it has had five seconds, or one in a flood.
An eighth is kept for going on to `net/http`. With one second always, and nothing kept, a quarter of 6,000 honest WebSocket clients that connected at once were closed.

**Test.** `fastpath.TestStrangersShareOneBudget`, `TestStrangersGetLongerUnlessThereIsAFlood`, `TestACrowdLeavesItselfRoomToGoOnToNetHTTP`, `TestAHugeTLSMessageIsNotCollected`; `api.TestAHeadOfThousandsOfLinesIsNotRead`, `TestADeeplyNestedHelloIsNotRead`, `TestStrangersAndRevokedTokensMakeWay`.

**Cost.** During a flood new clients wait in line, and one that takes over a second to show its token may be closed. On one CPU with TLS, 7,000 strangers that kept reconnecting, with unfinished TLS hellos or
WebSockets, took a node to 313 MiB, and a new client waited up to 3.9 s; a flood's first seconds may add 4 s. Of three times 6,000 clients that connected at once from one CPU, none was closed. A request on a connection that is known costs one atomic load more.

**Found by.** The search for bugs in 31ebb87.
