# A write from the moment after a snapshot lost its last copy

Status: fixed

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.

**How it showed.** A and B take a write, and A loses power at once. B starts on a snapshot from just before the write, [is
believed](restored-volume-looks-like-a-restart.md), and goes on with C. When A returned it was brought level. Nothing was set aside, nothing
warned, and `salvage` no longer found the write. That showed in the simulator, and with real processes.

**Cause.** A had recorded neither the commit, nor that B had been further than its snapshot. Compare a history in which A logged the entry and
lost power before sending it, and B merely restarted: every disk and every later message is the same. So the copy has to be kept in both.

**Fix.** Both are rare, and can be told from other elections: B has restarted and voted without A, which [makes the term
leap](forked-histories-go-unnoticed.md). A replica that is about to lose an unconfirmed write to a history that left the write's term by a leap first
sets a copy of its file and its entries aside, and stays in service (`multiraft/unconfirmed.go`). One that has been replaced is set aside and not deleted.
Status warns of the copy, and `salvage` puts the write in `unconfirmed/`. A term now also leaps if A came back to say where its log ends, and went away again.
[Some cases remain](some-forks-go-unnoticed.md).

**Test.** `sim.TestEveryForkIsNoticedAndKept`, `sim.TestLastWriteOfAReplicaThatWasReplacedIsKept`, `sim.TestLastWriteOfANodeThatCameAndWentIsKept` and
`sim.TestPowerLossWhileTheLastWriteIsCopied`. For the cost: `sim.TestOrdinaryElectionCostsNoCopy` and `sim.TestReplicaThatIsDuplicatedStaysInService`.

**Cost.** None for a write, and no new format. Some ordinary failures leave copies, and with them a warning. They stay until an operator purges them or deletes the
database, and until then their node cannot be removed. They take only space that a new database could. A replica takes no entries until its copy is made, one at
a time on a node, so a database that depends on it waits. A crash during a copy can leave a part of it behind, which is purged like any other.

Three real nodes with 400 small databases at 3,000 writes/s were killed, with their links cut a moment before.

| | Copies |
|---|---|
| One node; or all, and they return together | 0, 0 |
| One is cut off and dies, and later another restarts | 0 |
| All, and one returns 8 s late | 0, 4, 0, 1, 3, 0 |
| The network fails a second before the power, and one returns late | 21 |

It comes to at most one copy of each database that was being written, and another if the node restarts between the copy and the overwrite.
Of 4,000 random runs of the simulator, 52 made any. A file of 160 to 200 MB took 0.6 to 3 s, and a database whose other follower had died waited for its turn.
A stop that comes before the copies are made finishes the one under way, and exits 75.
