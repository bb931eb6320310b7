# A node that was cut off exits 0 with files that lack writes

Status: fixed

**How it showed.** A node is cut off, the others take a write, and the node gets SIGTERM. Its stop counts as clean. Its plain file
is sound, but lacks that write. The same goes for a node that is just back, and has not been told what it missed. One that has been
[exits 75](stop-while-catching-up-exits-0.md).

**Cause.** A stopping node waits only for what it knows of: its own last entries, and peers that are stopping too. It cannot learn
of writes from peers that it does not hear.

**What was tried.** [A stop waits for all that it can hear of, and exits 75 if that was in
vain](wrong13-clean-stop-leaves-writes-out.md). No wait can bring the writes to a node that is cut off, so all that is left is
another exit code. But take two histories. In one, the node's peers are killed. In the other they are cut off from it at the same
moment, and take a write. The node sees the same in both. `serve` is specified to exit 0 after SIGTERM whether or not anyone can take
its leaderships, as in the first, so it exits 0 in the second. No fix is possible unless that changes.

**Fix.** That changed: exit 0 now needs evidence, and both histories exit 75 (`multiraft/ends.go`). After the signal a node asks its peers where their
logs end, in one message to each, which wakes no database. A voter vouches for a file that has every write up to that end. An acknowledged write is in a
majority of the logs, so the file is complete once those that do not vouch are no majority. This replaces three partial signs: the ends that a node was
told at its start, the furthest commit that a leader had mentioned, and half a second of listening after a start.

The last node of a cluster has nobody to ask, so each node tells its ends as it ceases to log, and waits up to a second for that to be acknowledged.

| Evidence | Why not |
|---|---|
| Any frame from another voter after the signal | It shows that the peer lives, not that this file is level. A node that is just back hears pings before entries (`sim.TestStopOfANodeThatHearsOnlyPingsIsNotClean`) |
| A read index from each leader | It wakes every database, and the last two nodes may have no leader |
| One goodbye, as good as an answer | The first plan. In a rolling restart every node says one. If this node is cut off before that peer is back, it holds a goodbye while the other two take writes (`sim.TestGoodbyeOfANodeThatMayHaveReturnedIsNoEvidence`) |
| A goodbye that arrives after the signal, as an answer | A paused node reads old goodbyes after its signal. So an answer repeats a number that was drawn after it |
| **Answers from a majority, or else an answer or a goodbye from every voter** | Chosen |

The first version also wanted evidence for databases that were deleted while the node was away, and `faults.TestStopIsCleanThoughTheNodeHasMissedDeletions`
failed. So a peer lists all its replicas, and a file was excused once a majority of its voters' disks had none. But the engine cannot tell that from a database
that has left all of those nodes, whose old file then stayed beside exit code 0. Now the stop sets such a replica aside, which needs no proof
(`sim.TestStopLeavesNoFileOfADatabaseThatHasMovedOn`). At first that also hit databases that were created after the peers had answered, which `faults.TestRestoredImage` found.

It also let a file do without a change of members that was logged and not applied. But after that change other voters are a majority, and two of four that
were cut off in the middle of a move vouched for each other (`sim.TestStopBehindACutInTheMiddleOfAMoveIsNotClean`). Such an entry now counts as a write.

What remains: a database that has left all of a node's fellow voters while it was away keeps an old file there, if the directory does not say so in time.
Goodbyes of nodes that had all started again unheard were [a bug of their own](goodbyes-outlive-a-restart.md).

**Test.** `sim.TestStopOfANodeThatWasCutOffIsNotClean`, `sim.TestNodesThatStopOneByOneAreAllClean`, `faults.TestStopIsCleanOnlyOnEvidence`, and those above.

**Cost.** A node whose peers were killed exits 75, after waiting 3 s, though its files may well be complete. So does the last to stop when one
node is dead and the others were stopped one by one. With 6,000 small databases on five nodes that shared four busy CPUs, every healthy stop
exited 0: one by one each took 0.9 to 4.4 s, and all together 1.3 and 1.9 s (one run, with `-sleepers 6000`).

One node of a healthy cluster exited 75 once, for one database, just after a creation and a migration. The log did not yet name the database. About 150
more stops of single nodes after such changes, and 30 of whole clusters, did not show it again, and the cause is not known. A stop now says which files it doubts, and why.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
