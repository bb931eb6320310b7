# A node that woke from a suspension obeyed a revoked admin token

Status: fixed

**Found by** the tester of the core.

**How it showed.** A machine was suspended within 5 s of an administrative request. A token that was revoked meanwhile then deleted a database there, and made a new admin token.

**Cause.** A node trusted what it had last learned of revocations for 5 s, by the monotonic clock, which stands still in a suspension.

**Fix.** Before any request that changes something or takes data out, but for a creation, the node asks its cell. That depends on no clock. The leases that remain, for looks, creations and SQL, end when either clock says so.

**Test.** `api.TestANodeAsksAboutRevocationsBeforeEachAct`.

**Cost.** A round trip to the cell for each such request. Those that arrive together share it.
