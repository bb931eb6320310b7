# Deleted rows stay on the nodes' disks

Status: open

**Found by.** It was a known issue.

**How it shows.** After a `DELETE` and a stop, the data directory still has the row's bytes. No query or export shows them.

**Cause.** Free pages, full-text indexes and the log are overwritten only when their space is used again.

**Left to try.** `secure_delete = ON` [was measured](../decisions/erasure.md): it makes large deletions fail, and leaves the log. Free pages would have to be zeroed in the background, and freed segments of the log too.

**Test.** `security.TestADeletedRowLeavesTheNodesDisk`.
