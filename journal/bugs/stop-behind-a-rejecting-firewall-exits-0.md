# The last node to stop exits 0 with an old file, if its peers were confirmed behind a rejecting firewall

Status: open

**Found by.** The tester of known issues.

**How it showed.** A and B stop. A firewall parts C from them, with resets. They start, are confirmed, and take a write. C gets SIGTERM and exits 0, and its file lacks the row. Nothing is lost: A and B have it.

**Why no rule at C mends it.** C has had two goodbyes, and a refusal of every dial since. That is also all that it sees when a cluster is stopped one by one. So it gives one exit code to both, and one of three things must give way:

1. The last node of a cluster that is stopped in turn exits 0. Without that, no such stop leaves files that a script may copy.
2. `node confirm` lets A and B go on without C. They see the same whether C runs or has died, so without it a dead C would stop them for good.
3. Exit 0 is true even after a confirmation beside a node that runs.

The third takes a firewall and a step that the manual forbids, so the first two were kept.

**What is left to try.** A lease: a goodbye counts for some time, and a confirmed start waits that long. It rests on clocks, and a stop can take minutes, so it gives up much of both 1 and 2.
Or `node confirm` could ask for the operator's word that the awaited node is off, as a rescue does. That breaks every script that confirms after a stop.

**Test.** `sim.TestStopIsNotCleanAfterPeersWereConfirmedBehindAFirewall`.
