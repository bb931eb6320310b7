# A restore of a canary exited 0, and its migration ran again

Status: fixed

**How it showed.** After `migrate --only acme`, `db restore acme --before-migration` needed no withdrawal. Within a second the file ran again, also on later writes.

**Cause.** Restores looked only at released migrations.

**Fix.** They count those that the name was chosen for, and those on trial. A file also gets the chosen ones before it is served, unless the node reads a cell's copy of the catalog.

**Test.** `migrate.TestAFileIsDueWhatItsNameWasChosenFor`.

**Cost.** While a migration is paused, a creation reads the root twice more. It also caused [a refusal](undeleted-canary-cannot-undo-its-migration.md), since fixed.

**Found by.** The tester of the operator's tools.
