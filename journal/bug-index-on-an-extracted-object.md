# An index on `jsonb_extract()` of an object or an array can miss rows

Status: open

**Found by.** A tester of the import's check of `STORED` columns.

**How it showed.** A table had an index on `jsonb_extract(a, '$.o')`, where `a` was a text of 200 bytes and `$.o` an object. After `UPDATE t SET a = json_set(a, '$.o.k', 'v')`,
`PRAGMA integrity_check` said that the row was missing from the index. A number or a string at that path is not affected, nor is a column that holds JSONB.

**Cause.** It is SQLite's: [the bytes of JSONB depend on how its text was made](bug-jsonb-has-more-than-one-form.md). So it is for an index that works on those bytes and
then reads the result as JSON, such as `json_quote(hex(jsonb(a)))`.

**What was tried.** To refuse the index, as for the other functions. But nothing in a definition says what its path will hold, so that would refuse every
`jsonb_extract(a, '$.id')`, which is sound, and keep files that have one from importing. It takes one more name in `keepForms`. To empty SQLite's cache instead would
take a change to SQLite, which is compiled from another module: a function that replaces a built-in one cannot call it. An import now rebuilds such an index, unless
it is on a `STORED` column.

Left to try: a replacement that runs the built-in function on a second connection, whose statement remembers nothing. Every call would cost a statement.

**Remedy.** Index `json_extract()` or `->` instead. `REINDEX` mends the rows so far.

**Test.** `sqlite.TestAnIndexOnAnExtractedObjectHasEveryRow`.
