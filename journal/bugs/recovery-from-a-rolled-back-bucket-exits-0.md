# A recovery from a bucket that was rolled back exits 0

Status: open

**Found by.** It was a known issue.

**How it shows.** The bucket goes back to an earlier state, and all nodes are lost before one [has noticed](rolled-back-bucket-goes-unnoticed.md). The recovery ends at that earlier point.

**Cause.** Every object that told of the later writes is gone.

**Why it has no fix.** That bucket is byte for byte what the loss of the cluster at the earlier moment would have left, where exit 0 is right. No reader of it alone can tell the two apart.

**What helps.** The cluster [beats](../decisions/one-live-writer.md), even when idle. A recovery says when the archive last heard from it, and with `--lost-at` exits 3 if that is over a minute earlier.
The flag is not required, since that would stop every sound recovery that lacks it.
A beat also has the last saved index of 16 databases of each node in the root's cell, so the loss of a last pack with all its markers shows unless the beat has gone back too. `ending_test.go` in `test/backup` has both.

**Test.** `saver.TestARollbackOfTheWholeStoreShowsWithNoNodeLeft`.
