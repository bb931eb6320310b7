# A disk quota that was used up ended the node

Status: fixed

**Found by.** A tester of the fix for a failed sync of the recorded time.

**How it showed.** `fallocate` was made to give `EDQUOT` on two nodes of three, as a used-up quota does. Both exited 1 as soon as their logs needed another file.
With `ENOSPC` they refused writes, and resumed by themselves.

**Cause.** Only `ENOSPC` counted as a full disk.

**Fix.** The disk reports `EDQUOT` as `ENOSPC` too (`disk/os.go`). A sync that fails with either still ends the node with exit 74.

**Test.** `disk.TestAQuotaThatIsUsedUpIsAFullDisk`. No real quota was tried.

**Cost.** None known. The reserve goes by the free space that the file system shows, which leaves out a user's or group's quota, so within such a quota the node has no reserve.
