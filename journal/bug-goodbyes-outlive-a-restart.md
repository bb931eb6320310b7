# A stop exited 0 on the goodbyes of nodes that had started again

Status: fixed

**How it showed.** Two nodes of three stop cleanly. The third is cut off, the two start again and take a write, and the third gets SIGTERM.
It holds a goodbye from every other voter, and exits 0 beside a file that lacks the write.

**Cause.** A goodbye says where a log ended, and not that it still ends there. [The first fix](bug-cut-off-node-stops-with-an-old-file.md)
took silence after a goodbye for a node that is still down, because the last node of a cluster that is stopped one by one must exit 0.

| Option | Why not |
|---|---|
| Count no goodbye | The last three nodes of five exit 75 after every orderly stop |
| Let a goodbye expire | An operator may take an hour between two nodes |
| Make it a promise: its sender does not serve again until the nodes that stayed have heard so | The last node to stop would have to start before the others serve, so one machine that stays dead takes the cell down. And `node confirm`, which ends that wait, brings the wrong exit back |
| Dial each such peer once after the signal | The peers may have come and gone again behind a cut that has healed |
| **Watch the peer's address from its last frame on** | Chosen |

**Fix.** A cut is silent, but a machine on which no node runs turns a dial away. The transport already dials a lost peer ten times a second, and now reports
those refusals. A node listens for at least 1.5 s before it starts without the answer of one that shares a group with it. So if a peer's frames, and then the refusals,
have followed each other within 1.4 s, it has not served unheard (`peers/departure.go`). Only then does its goodbye stand in for an answer. One gap ends that for good,
whether a cut or this node's own pause made it. A node that still writes its files answers for itself, and closes its port as soon as it no longer can.

**What it rests on.** That a refusal comes from the peer's machine, and that the peer comes back at its address or tells of its new one. A firewall or proxy that turns dials away
on behalf of a node that runs forges the one sign there is: the stopping node then receives, packet for packet, what it does when its peers are stopped, and that must exit 0.
So a goodbye still counts only if every voter vouches, and such a firewall during a rolling restart gives 75.

**Test.** `sim.TestGoodbyesOfAllWhoThenReturnUnheardAreNoEvidence`. `sim.TestNodesThatStopOneByOneAreAllClean` and `faults.TestStopIsCleanOnlyOnEvidence` hold unchanged.

**Cost.** If each machine is switched off as soon as its node has stopped, the nodes that stop after a majority exit 75. So does one that was paused for 1.4 s meanwhile.
Nodes that are stopped together need no goodbye.

**Found by.** A review of what the first fix had left.
