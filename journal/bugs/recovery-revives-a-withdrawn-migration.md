# A recovery revived a withdrawn migration, which deleted rows

Status: fixed

**Found by.** The testers of the archive and of the operator's tools. One case was a known issue.

**How it showed.** After `backup recover --at` a time before the migration, its file was taken again. After a withdrawal while backup was off, a recovery installed it and exited 0.

**Cause.** Later catalogs only changed the stage of migrations that the earlier one had. And only revocations marked an archive that the cluster had left.

**Fix.** A recovery first retires every name that any catalog has withdrawn, and makes every hold that any has. After a stop, holds and withdrawals are added to the last archive, until a revocation marks that as outdated. Marking it for them too was built first, but a hold then cost every database its tokens. Where the last restrictions are not known, it installs no migration at all.

The tester of these fixes found two more ways, which are mended too: the withdrawal was made by a cluster that had itself been recovered from the archive, or the one object that told of it was lost. Such objects are now written twice. And if that cluster has left its last archive in the bucket, nothing is taken to be known.

**Test.** `restriction_test.go` in `test/backup`.

**Cost.** A hold of the recovered time returns even if it was released later: the data is then as it was when the hold was needed. After a recovery from an outdated archive, `flotilla migrate` must be run again.
