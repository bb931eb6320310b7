# After an old disk has been believed, the last copy of a lost write can be overwritten

Status: fixed

**How it showed.** In the simulator, A and B take a write, and A loses power at once. B's [old disk is
believed](restored-volume-looks-like-a-restart.md), and B and C go on without the write. A returns with a full disk, or after B has restarted twenty
times, and its copy is brought level. Nothing is set aside.

**Cause.** A had not recorded that write as committed, nor any other in that database since the snapshot. So it looks like an entry that
never was.

**What was tried first.** [All that a replica knows to be committed is compared](forked-histories-go-unnoticed.md). So is the rest, once B has said that it
served from an old disk, or [another node's memory of B shows that](fork-unnoticed-without-the-old-disks-word.md). Failing those, A
[keeps a copy as a precaution](last-write-of-a-fork-is-overwritten.md) and stays in service. What is left:

- A's disk has no room for the copy, or fails to write it. A logs a warning that names the database, and goes on. Waiting instead would stop
  a database that needs A, after a power cut in which nothing was lost. That was not built.
- The group has had so many leaps of its term without A that it has forgotten the first, and A is sent a whole file. A replica remembers eight starts of a term.
  Five more restarts of B were survived, and twenty were not. If A then kept a copy for want of proof, it would keep one of nearly every busy database, since
  few of those have their last commit on disk.

A second round of syncs for every write, to record its commit on a majority before it is answered, was not built. It would let A know of the commit, so that its replica is set aside, which takes no room. But it
would not help once the first leap is forgotten, nor if both B and C are restored.

**Fix.** With [keepers](../decisions/keepers.md) an old disk is believed only on an operator's word. That leaves a mark, and the disk that knows better fails it by comparing two
positions, whatever its groups have done since. It sets its replicas aside by a rename, which takes no room. Leaps and precautionary copies are gone.

**Test.** `sim.TestDiskThatFailsAMarkSetsItsReplicasAside`, with a full disk and after twenty starts.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
