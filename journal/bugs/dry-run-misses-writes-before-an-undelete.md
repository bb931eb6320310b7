# A restore's dry run said "no writes" if they came before an undelete

Status: fixed

**Found by.** The tester of the migrations' fixes.

**How it showed.** After 20 writes, a deletion and an undelete, the dry run would take back no writes. The restore took back all 20.

**Cause.** It counted only the entries of the present group.

**Fix.** It adds those of every life that the name has had since that state, from the archive. The tester of that fix found that a rescue can keep writes which the archive never had, so a life whose end is not saved counts one batch more.

**Test.** `TestADryRunCountsTheWritesBeforeAnUndelete` in `test/backup`, and `restore.TestADryRunDoesNotTakeARescuedLifeForFullySaved`.

**Cost.** Such a dry run lists the name's lives once more. It also counts writes that an undelete to an earlier state has dropped already.
Across a rescue it never says "no writes", and the unsaved ones counted as one batch, until [a later fix](restore-dry-run-understates-the-loss.md).
