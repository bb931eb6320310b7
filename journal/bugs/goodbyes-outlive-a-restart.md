# A stop exited 0 on the goodbyes of nodes that had started again

Status: fixed

**How it showed.** Two nodes of three stop cleanly. The third is cut off, the two start again and take a write, and the third gets SIGTERM.
It holds a goodbye from every other voter, and exits 0 beside a file that lacks the write.

**Cause.** A goodbye says where a log ended, and not that it still ends there. [The first fix](cut-off-node-stops-with-an-old-file.md)
took silence after a goodbye for a node that is still down, because the last node of a cluster that is stopped one by one must exit 0.

| Option | Why not |
|---|---|
| Count no goodbye | The last three nodes of five exit 75 after every orderly stop |
| Let a goodbye expire | An operator may take an hour between two nodes |
| Make every goodbye a promise: its sender does not serve again until the nodes that stayed have heard so | The last node to stop would have to start before the others serve, so one machine that stays dead takes the cell down. And `node confirm`, which ends that wait, brings the wrong exit back |
| Dial each such peer once after the signal | The peers may have come and gone again behind a cut that has healed |
| Watch the peer's address from its last frame on, and believe refused dials | The second fix. A firewall that rejects dials sends the same. Among five, two nodes stopped, started again behind one with no operator's help and took a write, and the third voter exited 0 |
| **Ask the peer's keepers** | Chosen |

**Fix.** A refusal is no evidence. But [a start](../decisions/keepers.md) needs answers from all but *w*−1 of its keepers, so a node has not served again while *w* of them have not heard from it.
Each answer to a stopping node now lists the peers whose goodbye is the last that its sender has heard of them. A goodbye counts on the word of *w* of its sender's keepers, the stopping
node among them (`multiraft/goodbyes.go`). No clock is in that, and no start waits any longer for it.

The very last node of four or more is one keeper short. Take two histories: the others stay stopped, or they all start again behind a rejecting firewall and take a write. It receives the same packets in both.
So either it exits 75 after every orderly stop, or the second history must not happen. We chose the latter, for the one node that it takes. A node that stops with SIGTERM while just one peer stays, and that one answers,
syncs a *pledge*: it ends no start, its own or another's, until it has heard from that peer again (`identity/pledge.go`). Its last list then stays true, and is the second keeper's word.

**What it rests on.** `node confirm` starts a node without its keepers, and so does a restore from before the pledge. Nothing can tell the stopping node of that. So refused dials are still watched, only to doubt:
a peer that was out of sight for 1.4 s does not count. What is left needs a rejecting firewall, and an operator who confirms nodes while the one that they wait for runs behind it. No design that lets the last node exit 0, and lets an operator end a wait, can close that.
Take the last node C, and two histories. In one, A and B stay stopped. In the other, a firewall answers for each side with resets, and A and B are confirmed and take a write. C receives the same
in both. A and B receive the same as if C's process had ended for good, which is the case that `node confirm` is for. So a fix must take one of these from the harmless history:

| Rule | What it takes |
|---|---|
| The last node exits 75 | Every orderly stop of a cluster ends in a failure, so that the code no longer tells an operator anything |
| `node confirm` refuses while the awaited address rejects dials | Recovery, whenever the machine is up and its disk is dead |
| Believe a reset, but not ICMP's "port unreachable" | Nothing, but it closes nothing either: a firewall can be set to send either |

**Since then,** [the last node does exit 75](stop-behind-a-rejecting-firewall-exits-0.md), and the pledge is gone.

**Test.** `sim.TestRefusedDialsAreNoEvidenceThatPeersAreStillStopped` and `sim.TestGoodbyesOfAllWhoThenReturnUnheardAreNoEvidence`.

**Cost.** If all nodes but one are stopped with SIGTERM, and that one never returns on any disk, the next start needs `node confirm`. Among three, or with over 10 s between the stops, it already did.
The simulator's operator now ends that wait too. Kills, power losses, SIGUSR1 and a stop of all at once pledge nothing.
If each machine is switched off as soon as its node has stopped, the nodes that stop after a majority exit 75. So does one that was paused for 1.4 s meanwhile.

**Found by.** A review of what the first fix had left.
