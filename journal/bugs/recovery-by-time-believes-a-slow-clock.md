# A recovery by time believed a clock that was set back later

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** It left out databases that were deleted after the time, and exited with 0. And it ran a migration that was submitted after the time.

**Cause.** Only the stamps of tenants' changes were checked. Those of deletions and of the cluster's lists were believed.

**Fix.** Either is in doubt if the store got it after the time, and its stamp falls behind an earlier one or lies over 15 s before its storing. The recovery then names the database and its last bookmark, or takes the list before and says so. It takes the holds of both lists: at first it did not, and a recovery from an hourly mirror migrated a held database.
A clock that is slow by less than that, with no later stamp to contradict it, is still believed.

**Test.** `backup.TestAListWithASlowStampIsNotTakenForAnEarlierTime`, `TestADeletionWithASlowStampIsNotPassedOver`, and `TestARecoveryFromAMirrorKeepsAHold` in `test/backup`.

**Cost.** A store whose own clock is fast, or a copy of the bucket, can make a recovery to just after such a change exit with 3.
