# A node on an old disk voted if its witnesses were away

Status: fixed

**How it showed.** Two nodes of three took writes while the third was down. One of the two was restored from a copy, and started with the
third while the other was paused, down or slower to boot. Reads lacked acknowledged rows, which were then overwritten, under "Healthy".

**Cause.** A starting node asked its peers what they had seen of it, but went on after 1.5 s whoever had answered. And an idle node synced
nothing, so no peer could tell an old snapshot of it from the present.

**Fix.** The node waits until every peer has answered, or until those that answer would have noticed a rollback. `peers/admission.go` has
the rule and its argument. For it, each node stores which peers it is in touch with, and moves its standing every 0.4 s even when idle.
`--strict-start` always waits for every peer. The log and status name what is awaited. `flotilla node confirm` ends a wait and gives no
disk up; a rescue ends it too. [Some histories remain](restored-volume-looks-like-a-restart.md) that the default cannot tell.

**Test.** `sim.TestOldDiskWaitsForItsOnlyWitness`, `sim.TestOldDiskIsNeverBelieved` (random histories, with no witness protected),
`faults.TestOldDiskWaitsForItsWitness`, and the random runs' fault "rollback with witnesses away". `sim.TestOneDeadMachineNeedsNoOperator`
holds the other side.

**Cost.** Availability. These now wait for the missing machine or for an operator, though a majority is up:

- Among three nodes, a node restarts, and the one that is down outlived it by more than 0.5 s.
- A node restarts while one is dead, and had lost touch with all the others before it stopped.
- A node restarts while half of its peers or more are down, unless it is exactly half and they went down before it.
- A node restarts while a peer is down, and its log was written by an earlier build, or was down to its last two files on a full disk.
  At first [a full log](full-log-leaves-no-witness.md) was enough.

The simulator's operator therefore ends such a wait after 10 s where one node is left sick, if it is for that node or for a destroyed
disk, and in the scenes that restart a node beside two that are down.
An idle node syncs up to three times a second for itself, and as often for each peer. The peer protocol has three new
flags and two new messages, and the log two new records.

**Found by.** The search for bugs in 31ebb87.
