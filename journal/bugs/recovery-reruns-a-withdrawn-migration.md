# A recovery ran a withdrawn migration again

Status: fixed

**Found by.** The tester who followed the manual as a user.

**How it showed.** A `DELETE` migration was withdrawn and undone. A recovery of the next seconds had it in force, and it emptied the table again.

**Cause.** The root's list was saved up to five seconds after the withdrawal, and so after the database.

**Fix.** A withdrawal or hold is answered once it is saved, like a revocation. A recovery of any time takes the latest withdrawals.

**Test.** `TestNoRecoveryRunsAMigrationThatWasWithdrawn` in `test/backup`.

**Cost.** Both wait for one upload, or up to four seconds.
