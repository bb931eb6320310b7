# A log that can be neither checkpointed nor spilled grows past its limit

Status: fixed

**Found by.** A developer, while checking the documents against the promises.

**How it showed.** In the simulator, one node of three could write to its log, but to no database's file and no spill file. Its log filled, and no client wrote
after that. Two minutes later the log took 4.1 MB, under a limit of 256 KiB, and it was still growing by about 1 MB in 30 s. With all three nodes in that state it took 3.9 MB.
It has not been tried with real processes.

**Cause.** A full log takes no new writes, but it takes the peers' standings, and [the node's own beats](full-log-leaves-no-witness.md). Its oldest file cannot be
freed while it has an entry that is nowhere else on that disk.

**What was tried first.** Nothing was built. A log that takes no beats makes its node [wait for a dead one](full-log-leaves-no-witness.md) after a power loss. Left to try:
free the later files of the log that hold only standings.

**Fix.** Beats are [gone](../decisions/keepers.md). That alone made the test pass, but only because its cluster was idle: the peers' positions still filled the log while they wrote. So a
full log now takes a position only if the peer has too few other keepers, and such a peer commits nothing without this node anyway, unless it is a database's only voter.

**Test.** `sim.TestLogThatCannotBeFreedStaysWithinItsLimit`, now beside a database that is being written.
