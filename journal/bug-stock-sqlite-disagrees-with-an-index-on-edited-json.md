# Stock SQLite finds rows missing from an index on JSONB of an edited text

Status: open

**Found by.** A developer, while checking the documents against the promises. It is a cost of [the fix for an index on an extracted object](bug-index-on-an-extracted-object.md).

**How it showed.** A table had an index on `jsonb_extract(json_set(a, '$.o.k', 'v'), '$.o')`, and a row with a text of over 200 bytes. In Flotilla its integrity check passed,
and so did an import's. The same version of SQLite without Flotilla's functions said "row 1 missing from index i" of that file, until `REINDEX`. Each replica is promised to be a sound SQLite file.

**Cause.** Stock SQLite takes the object's bytes from what `json_set()` has just built. Flotilla's `jsonb_extract()` parses the text, and gets other bytes for the same JSON.

**What was tried.** Nothing was built. With SQLite's own function, any index on an extracted object can miss rows in the live database, which is worse. Left to try: refuse
an index whose own definition hands an edited text to a `jsonb` function.

**Test.** `sqlite.TestStockSQLiteAgreesWithAnIndexOnEditedJSON`, which is expected to fail, and tries the remedy.
