# A power loss after a burst of writes leaves a gap in the backup

Status: open

**Found by.** The checker of promises, in one of two runs with large writes and a log of 32 MiB.

**How it shows.** All nodes lose power while the bucket works. The databases keep every write, but some seconds of their history cannot be restored. The gap is listed.

**Cause.** A log that needs its room gives up even what is unsaved. For up to five seconds a change is otherwise only in the leader's memory, and then in a pack that is not synced unless it has waited ten more.

**Left to try.** No fix has been tried. Have the log tell the saver when it begins to press, make and sync a pack at once, and free those entries only after that. Writes would then wait for the node's own disk, but not for the bucket.

**Test.** `sim.TestNoGapFromAPowerLossAfterABurstThatOverfillsTheLogs`.
