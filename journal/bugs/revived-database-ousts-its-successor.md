# After the end of a wait, a deleted database could take its name back from a later one

Status: fixed

**Found by.** A tester of the fix for [rescues that end a wait](rescue-that-ends-a-wait-undoes-revocations.md).

**How it showed.** Databases were deleted and created again while two of the directory's five nodes were away. Two more were then lost, and the fifth was restored
from an older copy. After `db rescue --all --lost`, which exited 0, the later databases were set aside, though they had majorities on two further nodes. Their names,
and new tokens for them, led to the deleted ones: for good, or if a node remembered the deletion, for a second, after which they got 404.

**Cause.** A listed database with a majority always kept its name, since clients must have been using it. But the end of a wait gives a deleted one its majority back,
in a directory that has forgotten both its deletion and its successor.

**Fix.** Such a database yields to one with a later cut-off, if a node of that one has yet to find its databases listed since a wait was ended (`proof/proof.go`). Both
have the floor for their cut-off, and old routes may lead to the earlier for some seconds, so the later is listed only once its own is higher (`janitor/audit.go`).

**Test.** `simulation.TestTheEndOfAWaitLeavesANameToItsLaterDatabase`, `proof.TestOnlyARevivedMajorityYieldsAndOnlyToALaterDatabase`.

**Cost.** Until then, and until old routes are dropped, an administrator or a token from `flotilla token --db` [can use the earlier database](revived-database-serves-for-some-seconds.md), and what they write is set aside
with it. If no node remembers the deletion, and the earlier one has its tokens revoked in those seconds, it passes for the later and keeps the name.
