# A node that ran without its volume was called drained

Status: fixed

**Found by.** A tester of [the fix for replicas that were shown as followers](replaced-replica-is-shown-as-a-follower.md).

**How it showed.** Of five nodes, n4 was down, and n5 restarted without its volume. `flotilla node drain n5` said "Drained n5." at once and exited 0. But 15 databases
had no majority without that volume, which an operator might then have discarded. `node remove` did refuse. 31ebb87 does the same.

**Cause.** A node counted as drained if the disk that it ran on had no replicas.

**Fix.** It stays `draining` for as long as any node that answers counts on another disk of its (`status/overview.go`). After 10 s the command says what it waits for.

**Test.** `status.TestANodeIsNotDrainedWhileGroupsCountOnItsVolume`.

**Cost.** If that volume is gone for good, the drain waits until those databases have a majority again or are rescued. So does the node's removal, unless it is stopped first.
