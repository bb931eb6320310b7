# The log of a node that waits for a witness grows past its limit if an entry in it has rotted

Status: fixed

**Found by.** A tester of the fix for [a waiting node that outgrew its log](waiting-node-outgrows-its-log.md).

**How it showed.** One bit of a recent write was flipped in B's log. B restarted and waited for C, beside A. Its log grew by 20 KB a second, which is 1.7 GB a day, and
passed a `--log-limit` of 16 MiB in four minutes. Without the flipped bit it stayed within that. Nothing was lost.

**Cause.** A waiting node frees its log by spills. A replica that cannot read its entries cannot spill them, and is set aside only once the node is admitted, since until
then it moves no file. So it holds the whole log, which goes on taking the peers' standings.

**What was tried first.** Nothing was built. To give those entries up earlier would act on a log that may be an old one. Left to try: stop witnessing while the log is full,
as on a full disk. The peers may then need an operator after a restart.

**Fix.** A waiting node whose log is full [keeps](../decisions/keepers.md) no positions, and its peers do without it. That costs nobody a wait at a start, since it still answers.

**Test.** `sim.TestRottedLogOfAWaitingNodeStaysWithinItsLimit`, now beside a database that is being written.

**Cost.** None known.
