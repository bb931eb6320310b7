# `DROP TABLE` beside a copy that was never renamed left orphans

Status: fixed

**Found by** the reader of the project's own journal.

**How it showed.** With foreign keys on and a table `__new_p` or `p__temp`, a transaction dropped `p` and committed. The children stayed, with no parent. On a file they would have gone, or the drop would have failed.

**Cause.** [Such a name](../decisions/changing-tables.md) turns foreign keys off for the drop, on trust that the copy takes the table's place.

**Fix.** That transaction commits only if no more rows lack a parent than did before. The first fix asked only whether a table had the name again, and its tester committed orphans with a copy that lacked rows.
Outside a transaction there is no later moment to check, so the copy must have every row that is referred to, for every client. That needs one of the names that are reserved for rebuilds, and is how the manual has clients without streams rebuild a table.
The children have no parent until the rename.

**Tests.** `sqlite/orphans_test.go`.

**Cost.** Such a drop checks its children's keys, and so does its commit.
