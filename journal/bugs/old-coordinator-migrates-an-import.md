# During an upgrade, a node of 0.1.0 migrated an import that was to be left alone

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `flotilla migrate` exited 0, and 1234 cents had become 123400.

**Cause.** 0.1.0 takes the [note of an unknown past](imported-database-gets-its-migrations-again.md) for "behind".

**Fix.** Until `cluster upgrade`, no migration is accepted while a database has that note. `--applied-through` removes it. A node of 0.1.0 still accepts one.

**Test.** It went with the fix, once no node of 0.1.0 could run beside this build.

**Cost.** None.
