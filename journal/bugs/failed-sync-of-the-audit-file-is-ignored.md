# A node whose sync of the audit file failed ran on

Status: fixed

**Found by.** Failing each sync that a node makes outside its engine, on real processes.

**How it showed.** Nothing reads a node's standard error, so its audit lines go to `tmp/audit`. 329 syncs of that file gave `EIO`, and the node neither exited 74 nor said anything.

**Cause.** The audit log opens its file itself, and not through the node's disk, which reports every failed sync.

**Fix.** It reports one too, unless the cause is a lack of space, which some file systems tell only then.

**Test.** `logging.TestAFailedSyncOfTheFileIsReported`.
