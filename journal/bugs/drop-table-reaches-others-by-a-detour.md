# DROP TABLE changed another table's rows in spite of its guard

Status: fixed

**How it showed.** With no `PRAGMA foreign_keys`, and so also in a migration, dropping a table that refers to itself
fired its triggers, which deleted another table's rows. Its `ON DELETE SET NULL` also reached a child through
`ON UPDATE CASCADE`. And dropping a virtual table emptied a child of the table that held its data.

**Cause.** The guard looked only at other tables' `ON DELETE`, and only for an ordinary table. SQLite fires no trigger
for the drop's own deletion, but does for the actions of foreign keys.

**Fix.** A guarded drop runs with triggers off. If the table updates itself as it is emptied, the `ON UPDATE`
of children that refer to the columns which may change counts too. The tables that go with a virtual one are guarded like it.

**Test.** `sqlite.TestDropTableReachesNoOtherTableByADetour` and `TestDropTableGoesAheadIfNoKeyOfAChildCanChange`.

**Cost.** Such a child stops the drop even if none of its own rows would have changed.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
