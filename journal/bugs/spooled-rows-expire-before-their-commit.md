# A large result expired while its write was still committing

Status: fixed

**How it showed.** By reading, and then in `TestSpooledRowsOutlastASlowCommit`: an `UPDATE ... RETURNING` through a cursor committed, and its client was told that the rows were gone.

**Cause.** Spooled rows waited 30 s for their reader, counted from the end of the SQL. Each step of staging started that over, but one slow step or a slow last commit did not.

**The fix.** The rows are offered together with the call's answer, and the 30 s begin there. The renewals are gone.
