# A cursor that came through a third node lost its rows after two minutes

Status: fixed

**Found by.** It was a stated limit.

**How it showed.** With the link between a client's node and the leader cut, a socket that paused for 140 s got 25 of 120 rows, and then an error.

**Cause.** The leader [waited for a slow reader](cursor-cut-behind-nginx-reads-as-complete.md), but the node that passed the file on did not know to.

**Fix.** The file's patience travels with it, in a header that 0.1.0 ignores.

**Test.** `rpc.TestARelayIsAsPatientAsTheFile`.

**Cost.** The relay keeps two connections for as long as the leader keeps the file.
