# `DROP TABLE` beside a copy that was never renamed left orphans

Status: fixed

**Found by** the reader of the project's own journal.

**How it showed.** With foreign keys on and a table `__new_p` or `p__temp`, a transaction dropped `p` and committed. The children stayed, with no parent. On a file they would have gone, or the drop would have failed.

**Cause.** [Such a name](../decisions/changing-tables.md) turns foreign keys off for the drop, on trust that the copy takes the table's place.

**Fix.** That transaction commits only if a table has the name again, or no row refers to it.
Outside a transaction there is no later moment to check. That needs one of the names that are reserved for rebuilds, and is how the manual has clients without streams rebuild a table.

**Test.** `sqlite.TestADropBesideACopyCommitsOnlyOnceTheChildrenHaveAParent`.

**Cost.** Such a drop counts its children.
