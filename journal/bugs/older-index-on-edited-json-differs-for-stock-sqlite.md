# An older index on `jsonb_extract()` went on getting entries that stock SQLite does not find

Status: fixed

**How it showed.** An index on `jsonb_extract(json_set(...))` from an import or an earlier release passed `integrity_check` here and in an export, but not in a copy of the replica's file.

**Cause.** [The two compute other bytes for the same JSON](stock-sqlite-disagrees-with-an-index-on-edited-json.md), and an entry can have only one of them.

**Fix.** No statement may add an entry to such an index (`schema/edited.go`), and the error names what to drop or rebuild. Another program's file that has one is refused at
import. Flotilla's own exports still import whole. Reads, deletions, updates of other columns and `ALTER TABLE` go on.

| Option | Why not |
|---|---|
| SQLite's own function | The live database misses rows |
| Drop the index on opening | That could take a `UNIQUE` constraint with it |
| List it among the unsound indexes | That also stops reads, which are right here, and takes a write to each file |
| Refuse it at every import | An export of an earlier release would not restore |

**Cost.** Such a table takes no insert until its owner acts. The entries that the index already has, or gets from the import of an export, stay as they are until then, and stock SQLite
still complains of them. A connection reads the schema once more, before its first write. In `BenchmarkOpening/closed`, on busy CPUs and in three alternating runs,
opening a database for one posting took 959, 983 and 825 µs of CPU, against 952, 908 and 767. An open database pays nothing.

**Test.** `sqlite.TestAnOlderIndexOnEditedJSONTakesNoWriteUntilItIsDropped`, `TestATableWithAnOlderKeyOnEditedJSONCanBeRebuilt` and `TestAnOlderIndexOnEditedJSONIsImportedOnlyFromAnExport`.

**Found by.** The reader of the project's own list of known bugs.
