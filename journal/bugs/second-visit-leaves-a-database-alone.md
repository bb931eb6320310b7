# Two visits at once left a database alone, and it got no further migration

Status: fixed

**How it showed.** A database that was undeleted during the cluster's first migration had that file in its ledger, and was listed as refusing it: "left alone, since another tool
or its application may have migrated it". It got none of the later ones, and would have needed `--retry`.

**Cause.** The job and a database's arrival can visit it at once. One found no ledger, the other ran the file, and the first then took the file's tables for an application's.

**Fix.** Such a refusal stands only if the database still has no ledger afterwards.

**Test.** `migrate.TestTheTablesOfAnotherVisitAreNotTakenForAnApplications`.

**Found by.** A recorded run with power losses, which waited in vain for a healthy status.
