# A healthy node's stop exited 75, for a write that came after its signal

Status: fixed

**Found by.** CI, where `faults.TestNodesOfOneCPU` failed once. It then passed 25 times on a quiet machine, and failed 2 of 24 runs on a busy one.

**How it showed.** One of three nodes got SIGTERM, and exited 75: "this node has not heard of its last commits in time".

**Cause.** By the kept logs, the entry in question was proposed five seconds after the signal, and the node had not heard of its commit three seconds later.
A majority had vouched for the file. But a stop also wanted the outcome of every entry in its log, which matters when a whole cluster stops.
The cut that had just healed, which was the first suspect, played no part.

**Fix.** That is not asked for while a majority of the database's other replicas answers and is not stopping. They go on, so the file lacks their later writes anyway.

**Test.** `sim.TestStopIsCleanThoughAWriteAfterTheSignalIsSlowToCommit`. The fault test is unchanged.

**Cost.** None.
