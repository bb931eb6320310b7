# An undelete that was refused at first left its database alone

Status: fixed

**Found by.** [A recorded run](../measurements/record-before-0.2.md#the-runs), on full disks.

**Cause.** Only the name's row in the directory said that the deleted database was made here, and so had had no other tool's migrations. Any creation that reserved the name and then failed overwrote that.

**Fix.** From version 4 on, the row keeps that database's id until another is published. It does so in the column of refusals, which means nothing until then, and which an earlier build clears: the doubt then returns, and never a false trust.
Giving the row its old id back would have let a late repeat of the reservation take the name again.

**Test.** `migrate.TestACreationThatFailsLeavesThePastOfADeletedDatabaseAsItWas`, also for an import, which stays in doubt.
