# An index on json_array(a) missed rows that came from json()

Status: fixed

**How it showed.** With an index on `json_array(a)`, a row was inserted as `json('[1]')`. A search for it through the index found nothing, and
without the index found it. The same went for a partial index, and for an indexed virtual column on `json_object('k', a)`. A `UNIQUE` index took
the same value twice, and the export of that database did not import.

**Found by.** A tester of the fix for imports.

**Cause.** It is SQLite's. A text that a JSON function has just returned has a subtype, which makes `json_array` nest it where it would quote any
other. A row's index entries are computed before the row is stored and loses that subtype.

**Fix.** `CREATE INDEX`, `CREATE TABLE`, `ALTER TABLE` and the import refuse an index that can hand such a function a column as it is
(`sqlite/subtype.go`). The error says what to write instead. SQLite offers no way to clear the subtype as a row is written.

**Test.** `sqlite.TestNoIndexSeesThatAColumnCameFromJSON`, and `TestEveryFunctionThatSeesOrKeepsASubtypeIsKnown`, which tries all of SQLite's.

**Cost.** Such an index is refused even if its columns never get JSON, and a file that has one imports only once it is dropped. A virtual column
without an index still has the nested value in the `RETURNING` and the `CHECK`s of the statement that writes its row, as in stock SQLite.
[`NOT NULL` was mended later](not-null-column-reads-null.md), with some spellings that this check had missed, and
[so were `STORED` columns](index-on-a-stored-column-falls-behind.md).
