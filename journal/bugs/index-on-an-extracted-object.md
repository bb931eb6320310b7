# An index on `jsonb_extract()` of an object or an array missed rows

Status: fixed

**Found by.** A tester of the import's check of `STORED` columns.

**How it showed.** A table had an index on `jsonb_extract(a, '$.o')`, where `a` was a text of 200 bytes and `$.o` an object. After `UPDATE t SET a = json_set(a, '$.o.k', 'v')`,
`PRAGMA integrity_check` said that the row was missing from the index. A number or a string at that path was not affected, nor was a column that holds JSONB.

**Cause.** It is SQLite's: [the bytes of JSONB depend on how its text was made](jsonb-has-more-than-one-form.md), which a statement remembers. So it was for an index that works on
those bytes and then reads the result as JSON, such as `json_quote(hex(jsonb(a)))`.

**Fix.** The eight functions that can return such bytes are replaced by ones that call the built-in function in a statement of its own, on a second and empty connection
(`sqlite/jsonb.c`). They return what SQLite does for a text that it reads from a table. To refuse the index instead would have refused every `jsonb_extract(a, '$.id')`, which is sound.

Rows that stock SQLite or an earlier build wrote keep their bytes. An import rebuilds an index that disagrees with them. If a `STORED` column has the other form, an `UPDATE` of any column
would change it and not its index. So an import and `CREATE INDEX` both try whether an index would notice that change, and fail if so (`checkStoredForms`). One on
`jsonb_extract(g, '$.id')` or `g ->> 'id'` does not notice, and is taken.

**Test.** `sqlite.TestAnIndexOnAnExtractedObjectHasEveryRow`, `TestJSONBFunctionsAnswerAsTheBuiltInOnes` and `TestNoIndexHoldsStoredJSONBOfAnotherForm`. Of 3,700 random
definitions and histories, two thirds of them begun by stock SQLite, none left an index wrong.

**Cost.**

- A call takes about 0.2 µs more, copies its texts and its result once more, and parses a text that an earlier call has parsed. A connection that has made one keeps 20 KB.
  So many calls on one long text are much slower: 10,000 on a text of 765 KB take 11 s, where they took under 0.5 s. To insert 5,000 rows of 4 KB with 60 such
  `STORED` columns takes 2.5 s, where it took 0.3 s. `json_extract()` and `->>` are as fast as before.
- `CREATE INDEX` and an import compute once more each `STORED` column from JSONB [that an index reads](create-index-computes-all-stored-jsonb.md): about 0.5 s each for 200 MB.
- A file whose index holds the other form of such a column imports only once that index is dropped, or its table rebuilt without the `UNIQUE`. That includes a sound export
  of an earlier build, if the column's own definition edits a long text.
- Where the definition itself edits a long text, as in `jsonb_extract(json_set(a, '$.o.k', 'v'), '$.o')`, the bytes now differ from stock SQLite's, whose `integrity_check` then [complains of an export](stock-sqlite-disagrees-with-an-index-on-edited-json.md).

**Remedy.** An index that an earlier SQLite wrote is rebuilt at the database's first call.
If that is on a `STORED` column, drop it, `UPDATE` all rows, and create it again.
