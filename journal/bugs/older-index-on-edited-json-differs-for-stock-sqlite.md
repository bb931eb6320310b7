# Stock SQLite finds rows missing from an older index on `jsonb_extract()` in a replica's file

Status: open

**How it showed.** An index on `jsonb_extract(json_set(...))` from an import or an earlier release passes `integrity_check` here and in an export, but not in a copy of the replica's file.

**Cause.** [The two compute other bytes for the same JSON](stock-sqlite-disagrees-with-an-index-on-edited-json.md), and an entry can have only one of them.

**What was tried.** With SQLite's own function, the live database misses rows. To drop the index could take a `UNIQUE` constraint with it.

**Test.** `sqlite.TestAnIndexOnEditedJSONThatExistsGoesOnWorking`.

**Found by.** The reader of the project's own list of known bugs.
