# A full-text table with `secure-delete` went on finding deleted rows

Status: fixed

**How it showed.** In random work on full-text tables, with no limit or fault. Long rows of an FTS5 table that has the `secure-delete`
option were updated, and some were then deleted. A search still counted those, and `integrity_check` reported a checksum mismatch.

**Cause.** It was in SQLite 3.54.1. As it wrote out an update, FTS5 looked for the flag that says "delete" in the first byte of a
number, where it is only if that number is below 128. So it kept the old entry of a word that the row had many times.

**Fix.** SQLite 3.55.0, from `mattn/go-sqlite3` 1.14.58, which mends that and other faults of the option. Of random histories on a
plain connection, 73 of 240 spoiled their index under the old version, and none of 231 under the new.

**Test.** `database.TestASearchFindsNoRowThatWasSecurelyDeleted`.

**Cost.** This SQLite refuses every new index on a table that holds a virtual table's data, where Flotilla refused only unique ones.
If the table holds its own content, an index that is spoiled already is rebuilt at the database's first call, and refused by an import:
`INSERT INTO f(f) VALUES ('rebuild')` mends it. Speed was not measured.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
