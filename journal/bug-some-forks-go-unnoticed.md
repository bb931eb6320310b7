# After an old disk has been believed, the last copy of a lost write can be overwritten

Status: open

**How it showed.** In the simulator, A and B take a write, and A loses power at once. B's [old disk is
believed](bug-restored-volume-looks-like-a-restart.md), and B and C go on without the write. When A returns, its copy is brought level.
Nothing is set aside, and status gives no warning.

**Cause.** A had not recorded that write as committed, nor any other in that database since the snapshot. So it looks like an entry that
never was.

**What was tried.** [All that a replica knows to be committed is compared](bug-forked-histories-go-unnoticed.md), also after the leader
has freed its log. So is the rest, once B has said that it served from an old disk, or [another node's memory of B shows
that](bug-fork-unnoticed-without-the-old-disks-word.md). What is left:

- The snapshot is from the last moment before the write, so that A has not seen B further on. Compare a history in which A logged the
  entry and lost power before sending it, and B merely restarted. Every disk and every later message is the same, and that one is an
  ordinary power loss under load. To keep the copy in the first, a node would have to set sound replicas aside after each of those. The
  two would differ only if every write waited for a second round of syncs, to record its commit on a majority before it is answered.
- B is silent, and the node that brings A level has never met B since the restore, or B has started over 16 times since the snapshot.

Setting aside whatever is overwritten while another voter has retired was rejected: one power loss beside one rotted log would then leave
a database with a single replica.

So a fix is possible, at a price, and neither of these has been built: the second round of syncs, or a copy of each replica whose entries are about to be
overwritten by a group that went on without hearing from it. The replica could stay in service, but its copy would take disk space until an operator purged it.

**Test.** `sim.TestEveryForkIsNoticedAndKept`, which is expected to fail, shows the first case.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
