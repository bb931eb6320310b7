# A harmless view slowed every statement

Status: fixed

**Found by.** The tester of the fixes to access, which had caused it.

**How it showed.** With a view that had `USING` and a column `raw_data`, 20,000 inserts into another table took 21 s, not 0.2 s.

**Cause.** Once a name was suspect, each compilation searched the whole schema for [barred joins](join-using-reads-deleted-rows.md).

**Fix.** A search that finds nothing holds until the schema changes. The schema's version alone would not tell that, since it repeats after a rollback.

**Test.** `sqlite.TestAHarmlessJoinByNameIsNotSearchedForAtEachStatement`; `TestARollbackBringsBackWhatIsBarred` guards the other side.

**Cost.** Such a database reads its schema's version at each compilation. A connection that has seen something barred still searches each time.
