# A connection that its client had reset killed the node

Status: fixed

**How it showed.** At 17,000 writes/s on five separate machines, just after a stall, a node died of a nil pointer in the HTTP server's accept loop.

**Cause.** The polled loop gives a connection back to `net/http` by making a new `net.Conn` from its descriptor. Go asks the kernel for the peer's address then,
and after a reset there is none. The first use of that address was outside any handler, where nothing recovers from a panic.

**Fix.** Such a connection is closed and not handed over. Nobody could have read its answer.

**Test.** `poll.TestAConnectionThatWasResetKeepsItsAddress`.

**Found by.** The reference runs for a hundred machines.
