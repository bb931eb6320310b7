# A recovery after a rehearsal ran a withdrawn migration

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** After a rehearsal on a spare cluster, a `DELETE` migration was withdrawn and a name held. The real recovery on that cluster exited 0, had neither, and the migration emptied the databases that it had just made.

**Cause.** A repeat passed over the migrations that the cluster had already, whatever their stage, and then over all holds.

**Fix.** Before it makes any database, every recovery takes the archive's withdrawals and holds. Only a hold that an operator has released there, of a database that exists, stays released.
A migration that has been corrected since refuses the recovery, and one that has been released since is released.

**Tests.** `migrate.TestARepeatedRecoveryTakesLaterWithdrawalsAndHolds` and `TestARepeatedRecoveryFollowsAMigrationThatWasPaused`.

**Cost.** A repeat waits a moment for each withdrawal.
