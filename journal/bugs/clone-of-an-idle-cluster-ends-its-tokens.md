# A clone of an idle cluster can end the original's tokens in a recovery

Status: open

**Found by.** The tester of the operator's tools.

**How it showed.** A clone that had its original's bucket revoked a token. A recovery of the original then refused that token too. Suspensions and deletions count alike.

**Cause.** Until the original saves something that the clone lacks, the clone passes for it. One that has noticed a conflict passes for a rollback until the original saves again.

**Fix.** None is possible. Take a cluster that was lost and started again from its snapshots, and a clone of one that has been idle or down since. Their disks, their requests and the bucket are the same, byte for byte.
The revocations of the first must count, so those of the second do. Letting an idle original overrule them would let an idle clone overrule real ones, and revive a leaked token.

**Test.** `TestACloneOfAnIdleClusterEndsNoneOfItsTokens` in `test/backup`, expected to fail.

**Cost.** None.
