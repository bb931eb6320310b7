# Stock SQLite can miss rows in a replica's index on edited JSON from before 0.2

Status: open

**Found by.** The reader of the project's own list of known bugs.

**How it shows.** A database has an index like `jsonb_extract(json_set(...))` from an earlier release. Flotilla's answers are right. Stock SQLite, on a stopped node's file, finds that rows are missing from that index.

**Cause.** [The two compute other bytes for the same JSON](stock-sqlite-disagrees-with-an-index-on-edited-json.md), and an entry can have only one of them.

**Why it stays.** Such an index [takes no new entries](older-index-on-edited-json-differs-for-stock-sqlite.md). Rewriting the old ones would make the live database miss rows, and dropping the index could take a `UNIQUE` constraint with it.

**Remedy.** Drop the index that the refusal of an insert names, or export the database.

**Test.** `sqlite.TestStockSQLiteAgreesWithAnOlderIndexOnEditedJSON`, expected to fail.
