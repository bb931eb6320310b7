# A database that an earlier version spoiled exports, but does not import

Status: open

**How it showed.** A node of 31ebb87 made and exported a database with an index on `"z"`, to whose table a column `z` was then added.
The import refused it as damaged. So it did one with a `UNIQUE` index on a table that holds a full-text index, and one whose rows with
`DEFAULT (-NULL)` had been copied to a `NOT NULL` column. A file with [an index on `json_array(a)`](index-on-json-misses-rows.md) or the
like is refused on purpose, until that index is dropped, and so is one with [a `STORED` value that would change](imported-stored-column-drifts.md).

**Cause.** SQLite takes these statements, and leaves a file that fails its own integrity check.
[Nodes now mend or refuse them](wrong7-own-export-is-refused.md), but repair no database that has had them.

**What was tried.** To mend in the import whatever can be told from damage (`sqlite/spoiled.go`). That succeeded for the first. Such an index has the word
`z` in more entries than its table has in rows, so only an index that does is rebuilt. A changed byte under that one index is kept. It costs a scan of
each index for each of its columns that is in double quotes.

**What remains.** These are refused, and the error now names the object and the remedy.

| The file has | Why the import does not mend it | Remedy |
|---|---|---|
| Such an index, whose column was then renamed | The word is gone from the schema, so it is any index that lacks rows. To rebuild those would let every changed key in | `REINDEX` |
| NULL in a `NOT NULL` column | It is the row that is wrong, and nothing says what it should hold | `UPDATE` |
| A `UNIQUE` index on a full-text table's data | It may have deleted content as well, which no rebuild brings back, and would again. A sound file with one is now refused too | Drop it, and `rebuild` |
| The same, with that index since dropped | It is any full-text index that does not match its rows | `rebuild` |
| An index on `json_array(a)` | Rebuilt, it would miss the next row. Dropped, it may take a `UNIQUE` constraint with it | Drop it |

**Test.** `database.TestWhateverEarlierVersionsMadeCanBeImported`, which checks each message and tries its remedy. For what was mended,
`TestAnIndexWhoseStringBecameAColumnIsRebuilt` and `TestAUniqueIndexOnAFullTextTablesDataIsNotImported`.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
