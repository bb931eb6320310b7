# A recovery from a bucket that was rolled back exits 0

Status: open

**Found by.** It was a known issue.

**How it shows.** The bucket goes back to an earlier state, and all nodes are lost before one [has noticed](rolled-back-bucket-goes-unnoticed.md). The recovery ends at that earlier point.

**Cause.** Every object that told of the later writes is gone.

**Why it has no fix.** That bucket is byte for byte what the loss of the cluster at the earlier moment would have left, where exit 0 is right. No reader of it alone can tell the two apart.

**Left to try.** Let the operator say when the cluster was lost, and exit 3 if the archive ends well before. An idle cluster would have to write a heartbeat for that.

**Test.** `saver.TestARollbackOfTheWholeStoreShowsWithNoNodeLeft`.
