# A recovery from a bucket that was rolled back exited 0

Status: fixed

**Found by.** It was a known issue, and the tester of the archive showed it on real nodes.

**How it showed.** The bucket went back to an earlier state, and all nodes were lost before one [had noticed](rolled-back-bucket-goes-unnoticed.md). The recovery ended at that earlier point.

**Cause.** That bucket is byte for byte what the loss of the cluster at the earlier moment would have left. No reader of it alone can tell the two apart, and `--lost-at` was optional.

**Fix.** Without `--lost-at` or `--at` a recovery does all its work, and exits 3 unless it sees the cluster alive. With a time, it compares that with [the archive's record](../decisions/archive-record.md). A rollback of under a minute still passes, like [the last seconds](recovery-lacks-the-last-seconds.md).

**Test.** `TestARecoveryFromABucketThatWasRolledBackIsNotComplete` and `TestARecoverySaysIfTheArchiveEndsLongBeforeItsCluster` in `test/backup`.

**Cost.** A script must give `--lost-at`, if only as `unknown`.
