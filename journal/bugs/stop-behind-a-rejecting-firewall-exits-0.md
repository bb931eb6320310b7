# The last node to stop exits 0 with an old file, if its peers were confirmed behind a rejecting firewall

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** A and B stop. A firewall parts C from them, with resets. They start, are confirmed, and take a write. C gets SIGTERM and exits 0, and its file lacks the row. Nothing is lost: A and B have it.

**Why no rule at C mends it.** C has had two goodbyes, and a refusal of every dial since. That is also all that it sees when a cluster is stopped one by one. So it gives one exit code to both, and one of three things must give way:

1. The last node of a cluster that is stopped in turn exits 0. Without that, no such stop leaves files that a script may copy.
2. `node confirm` lets A and B go on without C. They see the same whether C runs or has died, so without it a dead C would stop them for good.
3. Exit 0 is true even after a confirmation beside a node that runs.

The third takes a firewall and a step that the manual forbids, so the first two were kept for a while. But a wrong exit code is a wrong answer, and the first is only a convenience.

| Rule | Who exits 75 when five stop in turn | |
|---|---|---|
| A goodbye counts for some time, and a confirmed start waits that long | Those that come late | It rests on clocks |
| Count only goodbyes that arrive after the signal | The last three | A paused node reads old ones then |
| Count no goodbye | The last three | Safe, but some databases then have no file on a node that exited 0 |
| Count one whose sender cannot have promised anything since | The last, and sometimes the one before | Chosen |

**Fix.** A goodbye used to count if its sender could not have *started*, which is just what a confirmation skips. But no confirmation shortens a list of [keepers](../decisions/keepers.md), and nothing counts without *w* of them.
So it counts if all but *w*−1 of the sender's keepers say, after this node's signal, that they have heard no more of it. That needs no watch on refused dials. [The pledge](goodbyes-outlive-a-restart.md) is gone too, and with it the wait of every start for the node that had stopped last.

`flotilla cluster stop` signals all nodes at once, so that each can ask the others. It first collects their boots, which refuses an older build before anything has stopped, and keeps a late call from stopping a node that has started again.
The answer comes long after the HTTP server has closed, so it takes its connection away from that. Polling would not work behind a load balancer.

**An old file of a database that has moved.** The guarantees also admitted that. It was [mended earlier](cut-off-node-stops-with-an-old-file.md), and the sentence had stayed: `sim.TestStopSoonAfterAReturnLeavesNoOldFile` found none in 200 histories,
with one or two moves, loaded and dormant replicas, and a stop at any moment after the return.

**Test.** `sim.TestStopIsNotCleanAfterPeersWereConfirmedBehindAFirewall`, `sim.TestTheLastToStopIsNotCleanBesideNodesThatReturnBehindAFirewall`, `faults.TestStopIsCleanOnlyOnEvidence` and `faults.TestAStopOfTheClusterSaysWhoseFilesAreNotWhole`.

**Cost.** The last node of a stop in turn exits 75, after waiting 3 s.
