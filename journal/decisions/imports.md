# Telling damage from what ordinary SQL leaves behind

An import must pass a check of every page, row and plain index that runs none of the file's expressions.
Indexes on expressions, and virtual tables that hold their own content, are then compared. Other full-text indexes are only read through.
An index that a limit kept from that is rebuilt, and the file is refused if it cannot be.

**Problem.** Import ran `PRAGMA integrity_check`, and refused our own exports. Of fourteen databases made by ordinary
SQL, six failed: a `CHECK` that no longer holds, or no longer runs; an FTS4 index that is behind its content, or whose
content is gone; a generated column that fails on older rows; a reserved word as a column's name. So did one with more
than five million keys. And a 12 KB file with one long `instr()` in an index held a core far beyond the time limit.

| Option | Outcome |
|---|---|
| A flag to skip the check | A restore is no time to learn of a flag, and real damage would pass |
| Sort the complaints by their text | An expression that fails ends the check, and one that is slow never does |
| `quick_check` | Still runs `CHECK`s, generated columns and virtual tables, and misses an index that disagrees with its table |
| **Check under a simplified schema, in a transaction that is never committed** | Chosen |

The simplified schema has no virtual tables, so their data is checked as the ordinary tables that hold it. Virtual
columns are NULL, and `CHECK`s are ignored. Most files need one `integrity_check`, as before. A file with
expressions gets `quick_check`, and then each table by itself. Those with expressions come last, with values of at most
32 KiB and a program of at most 10,000 instructions, so that no step between two looks at the clock takes long.

**What it gives up.** A table with expressions that passes those limits is checked afterwards, on a shorter clock. If
[that runs out](../bugs/import-gives-up-on-slow-expressions.md), its indexes are rebuilt. A `CHECK` no longer catches a flipped bit in a value; the manifest's checksum does.

**An index can disagree with its table through SQL alone.** With no column `paid`, SQLite reads `status = "paid"` as a comparison with a
string. After `ADD COLUMN paid` it means the column, and the index is not rebuilt. `TRUE` and `OID` can be captured likewise. Here `ALTER TABLE`
rebuilds it, but a file may come from elsewhere. So an index with such a word that disagrees with its table is
[rebuilt by the import](../bugs/import-misses-damage-in-some-indexes.md). The same goes for one that
[another version of SQLite computed otherwise](../bugs/import-of-another-sqlites-index.md).

**Still refused:** [a `STORED` column that this SQLite computes otherwise](../bugs/imported-stored-column-drifts.md),
[an index that hands a column to `json_array()`](../bugs/index-on-json-misses-rows.md) or the like, and any other index that disagrees with its table. `REINDEX` in the
`sqlite3` program mends that.

Running out of time or memory is no longer blamed on the file, since a busy node can do that to a good one. Of too
many keys the newest are kept.

## Details that the manual leaves out

These hold for 0.2.0.

### Files that do not import

- Is damaged. In a file from elsewhere only damage to its structure is found, not a changed digit. `sqlite3 FILE .recover` gets most of its rows out, if that `sqlite3` was built with the command. Debian 12's was not.
- Has indexes that take over 20 s of processor time, and a second for each MiB, to check or rebuild. Raise `--import-check-time` at the node that you import through.
- Has a `STORED` column that this SQLite computes otherwise, as with `round(2.675, 2)`. An `UPDATE` would change it, and not its indexes. Rebuild the table that the error names, with an ordinary column to keep the values, or a `VIRTUAL` one to take the new.
