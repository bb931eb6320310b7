# A node that returned from an abandoned history undid later changes to the cluster

Status: fixed

**Found by.** The tester of [the fix for revocations](returning-node-undoes-later-revocations.md), as return-after-two-restores-undoes-later-revocations and earlier-confirmation-undoes-later-revocations.

**How it showed.** The backup was started after old disks had gone on, and was off once the node that knew better returned.

**Cause.** Nodes adopted the highest version of the topology. Two restores among five need no confirmation, so the living history did not leap. Or the abandoned one had leapt as often.

**Fix.** In `members/forks.go`. The version also leaps after a start in the root's cell that was admitted beside a silent keeper. That was taken for the only other way to fork.
A tester then restored the root's whole cell, as returning-cell-turns-the-backup-off. So at cluster version 3 a node there also leaps with its first change after any start, unless every member is up.
At cluster version 3 each leap has a random length, and the topology lists its last 32. A later version that lacks a node's last leap is of another history. The node then asks the root, which leaps past it.
A node that has adopted such a version all the same finds that out when it next reads the root, and so does a rescue of the root.

| Option | |
|---|---|
| Offer no topology before admission | A node that was only cut off is admitted. A rescue needs the topology of waiting nodes |
| The root always wins | If only the root went back, the later topology of the other cells is the right one, and heals it |
| Leap by the clock | Clocks would decide, and lost nodes could outrun a rescue |
| **Leaps that name their history** | Chosen |

**Test.** `elastic.TestANodeThatReturnsFromAnotherHistoryLeavesTheBackupOn`, `simulation.TestTheTopologyLeapsAfterAStartBesideASilentKeeper`, `simulation.TestTheFirstChangeAfterAStartLeapsIfAMemberIsAway`, `topology.TestOnlyAnotherHistoryIsPartedFrom`.

**Cost.** One change of the topology for each such start. What only the abandoned history had is lost like its writes, but for revocations.
