# The recipe for starting afresh named the wrong last file

Status: fixed

**Found by.** The tester of upkeep.

**How it showed.** With Flyway's names, and databases that came in with `--applied-through`, the recipe wrote `-- flotilla:follows V1__tables` where `V2__memo` was the last. A database without that column then counted as migrated.

**Cause.** The recipe's query ordered rows of the same time by `name + 0`, which is 0 for every name that starts with V.

**Fix.** It compares the numbers within the names. The cluster still trusts the line, which exists to say that a later file was a mistake, so a file that the old recipe wrote must be checked by eye.

**Test.** `cli.TestStartingAfreshFollowsTheLastFile`, which runs the manual's text.

**Cost.** None.
