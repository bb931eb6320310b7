# An index on `jsonb(a)` missed rows, and a `STORED` one kept an export from importing

Status: fixed

**Found by.** A tester of [the import's check of `STORED` columns](imported-stored-column-drifts.md), with random expressions.

**How it showed.** `UPDATE t SET a = json_set(a, '$.k', 'v')` changed a text of 200 bytes. With an index on `jsonb(a)`, the row was then missing from it, and the export
was refused as damaged. With `g AS (jsonb(a)) STORED`, and no index, the export was refused for a value that would change.

**Cause.** It is SQLite's. A statement remembers the JSONB from which `json_set()` or its like has made a long text, and `jsonb()` returns that. A later statement parses
the text, and gets other bytes for the same JSON.

**Fix.** An index or key on what `jsonb()`, `jsonb_set()` or their like return is refused, unless it goes through a JSON function or `->>` (`sqlite/jsonb.go`).
A `STORED` column that is computed from JSONB is not compared if this version wrote the file last, as for one that sees a subtype.
[`jsonb_extract()` of an object was mended later](index-on-an-extracted-object.md).

**Test.** `sqlite.TestNoIndexHoldsJSONBThatDependsOnHowItsTextWasMade`.

**Cost.** Such an index is refused in a file too, and even on a column that holds only blobs, where it would be right. So is one that only asks whether such a
value `IS NULL`, or passes it through `CASE`.
