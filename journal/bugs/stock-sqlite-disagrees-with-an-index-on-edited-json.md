# Stock SQLite finds rows missing from an index on JSONB of an edited text

Status: fixed

**Found by.** A developer, while checking the documents against the promises. It is a cost of [the fix for an index on an extracted object](index-on-an-extracted-object.md).

**How it showed.** A table had an index on `jsonb_extract(json_set(a, '$.o.k', 'v'), '$.o')`, and a row with a text of over 200 bytes. In Flotilla its integrity check passed,
and so did an import's. The same version of SQLite without Flotilla's functions said "row 1 missing from index i" of that file, until `REINDEX`. Each replica is promised to be a sound SQLite file.

**Cause.** Stock SQLite takes the object's bytes from what `json_set()` has just built. Flotilla's `jsonb_extract()` parses the text, and gets other bytes for the same JSON.

**Fix.** A new index or key that shows what `jsonb_extract()` returns, and has a function that edits JSON text, is refused, also through generated columns.
With SQLite's own function instead, any index on an extracted object can miss rows in the live database, which is worse.

A trial refused such an index wherever it met one. That would have stopped every `ALTER TABLE` on a table that has one, and the import of its export. So those that exist
go on working, an export rebuilds them with SQLite's own functions, and an import rebuilds them with ours.

**Cost.** Stock SQLite still disagrees with the replica's own file of a database that has such an index, until `REINDEX` on the copy.

**Test.** `sqlite.TestStockSQLiteAgreesWithEveryIndexOnExtractedJSON`. Indexes that exist [have since been closed to new entries](older-index-on-edited-json-differs-for-stock-sqlite.md).
