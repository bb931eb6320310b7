# A node that was stopped just after its start exited 0 without a write that it had acknowledged

Status: fixed

**How it showed.** One node of five was down, so a start took 1.5 s. A leader was killed after a write, started again, and got SIGTERM 0.7 s later.
It exited 0, and its file lacked the write. Nothing was lost.

**Cause.** A node that was not yet admitted waited for nothing, and judged none of its replicas. It was then admitted while it stopped, and wrote
its files as far as it remembered the commits.

**Fix.** Such a stop first waits until the node is admitted, or has begun to wait for a witness. Every stop judges every replica.

**Test.** `sim.TestStopJustAfterAStartWaitsToHearOfTheLastCommit`.

**Cost.** That stop may now take the usual 3 s more to hear of the last commits, and exits 75 if that was in vain.

**Found by.** A tester of the fix for [a restarted leader](restarted-leader-exits-0.md).
