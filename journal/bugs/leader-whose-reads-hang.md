# A leader whose disk hangs on reads alone keeps its databases

Status: fixed

**How it showed.** By reading. A call that hangs as it reads the file holds up its database, and no other replica takes over.

**Cause.** A disk is judged by the log's syncs, and those still work.

**Fix.** Every read of the engine's is watched (`disk.Watched`). One that has taken 2 s is repeated on another thread, since its own may
only be short of CPU. If that takes 2 s too, the disk counts as stalled until the read returns: the others elect new leaders, and status
says why. A read that hangs although its repeats do not, or the opening of a file, is given 30 s. A forwarded call that cannot be
repeated ends unknown once its node has counted as down for 10 s, even if that still answers inquiries.

**Test.** `disk.TestOnlyReadsThatHangAreTakenToHang`, `sim.TestLeaderWhoseReadsHangIsReplaced`. Reads also hang in the simulator's random runs.
`route.TestAWriteAtANodeThatStaysStuckEndsUnknown`. With real processes and every `pread` of the leader held up, another node took over,
and the call that hung ended after 14 s.

**Cost.** Five atomic operations for each read that may wait for the disk; not measured. One read that never returns has the whole node
count as down until it is restarted. A call that a client has sent straight to that node, and that hangs there, [was mended later](call-to-a-node-whose-reads-hang-is-never-answered.md).

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
