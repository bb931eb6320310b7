# After a rescue of the directory, lists left a database out, and a migration was done without it

Status: fixed

**How it showed.** The directory was rescued from a replica that had missed a creation. Until that database was listed again,
the list of databases lacked it and passed for whole, and a migration that it lacked was `done` with nothing held or failed.
`export --all` and `migrate` exit by those answers. The list of its own migrations got 404.

**Cause.** Only lookups and creations asked the nodes that had yet to find their databases listed.

**Fix.** Lists, counts, and the check that no database has taken a migration ask them too, and read again if a rescue came
between. They say `NOT_APPLIED` if a database is missing or such a node is silent. A partial list says that it is incomplete.

**Test.** `simulation.TestNoListLeavesOutAForgottenDatabase` and `TestNoMigrationIsDoneWithoutAForgottenDatabase`.

**Cost.** None without a rescue. After one, until each node has found its databases listed, each page of a list and each
count fetches those nodes' lists of replicas. While such a node is down, and is neither removed nor named as lost, these
calls are refused, and no migration is submitted or passes its trial.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
