# An UPDATE left the index on a STORED column behind

Status: fixed

**How it showed.** [The refusal of an index on `json_array(a)`](index-on-json-misses-rows.md) advised to index `g AS (json_array(a)) STORED` instead.
A row was inserted as `json('{"x":1}')`, and another of its columns was updated. The row was then missing from the index, deleting it failed with
`SQLITE_CORRUPT`, and the export did not import. The same followed with `g AS ("z") STORED`, once a column `z` had been added.

**Found by.** A tester of the fix for indexes on JSON.

**Cause.** It is SQLite's. Every `UPDATE` computes all of a row's stored columns anew, but keeps up an index on one only if it sets a column that the
expression names. By then the value has lost its subtype, or the word its meaning.

**Fix.** The check of indexes looks through stored columns as through virtual ones. `ALTER TABLE` fails if it would change the meaning of a word in a generated
column of a table that has a stored one, and says how to put that word in single quotes. [Values that another SQLite computed](imported-stored-column-drifts.md)
were dealt with later.

At first that took an index, and a word in the stored column's own expression. A tester of the fix lost the row all the same, by making the index after
the `ALTER TABLE`, and by putting the word in a virtual column that the stored one names.

**Test.** `sqlite.TestAnUpdateLeavesNoIndexOnAStoredColumnBehind`.

**Cost.** Such an index is refused even if its columns never get JSON, and a file that has one imports only once it is dropped. Such an `ALTER TABLE` is
refused even if no index is ever made.
