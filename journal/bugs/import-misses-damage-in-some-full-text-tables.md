# An import missed damage in some full-text tables

Status: fixed

**Found by.** Two testers of the fix for [virtual tables that do not open](import-takes-a-virtual-table-that-does-not-open.md).

**How it showed.** Each of these files was damaged by hand, and its import answered 201:

| The table | The damage | A search then | Now |
|---|---|---|---|
| FTS5 with `content=''` or `content=t` | in the row that names its format | failed | refused |
| FTS4 with `matchinfo=fts3` or `languageid=l` | a letter of a word in the index | missed the row | refused |
| FTS5 with `detail=none` | a letter of `detail`, or of `fts5` | failed | refused |
| Plain FTS5, in a file of 1.2 GB | a length in the index | got `SQLITE_NOMEM` | refused |
| FTS5 with `content=''` or `content=t` | a letter of a word in the index | missed the row | refused, in an export |

**Cause.** The import had a virtual table check itself only if all its options were among a few. And a wrong length makes the check run out of memory, as a sound table can:
the two were told apart by rebuilding the index, which had to fit in 512 MiB.

**What was mended** (`sqlite/virtual.go`). Every virtual table checks itself. FTS4 with `content=` or `compress=` would then be compared with a text that ordinary SQL can part
it from, so it is checked as if it had no content. A check of FTS5 that runs out of memory shows damage if it asked for more in one piece than four times the file, or than 384 MiB.
An unknown option is damage, and so is an unknown module that is one byte from a known one and has its tables.

No export was refused among 90,000 random histories, with wrong `'delete'` commands, repeated row ids, changed languages and lost content. Of 6,000 that SQLite 3.40 ran, one was:
a plain FTS5 table with the trigram tokenizer, of a kind that was checked before too.

**The rest** was wider than filed: a changed digit in an ordinary row imported too. Every export now has [a checksum](../decisions/export-checksum.md).

**In a file from elsewhere,** which has none, no check can find:

- In a table with `content=` or `compress=`, damage that leaves a well-formed index, such as another word or row id. Ordinary SQL can make that same index, and its export must import.
  To rebuild it would change what a sound table finds if it indexes only some of its content. Of 5,000 random damages to such a table, 114 to 139 passed and changed a search.
- A changed name of a tokenizer, of a content table or of an FTS4 `compress=` function, or more than one byte of a module's. A sound file can name what only its application has.
- What SQLite's own check misses: one of 5,000 damages to a table with `detail=none` and `prefix=1`. And the rest of a sound table's check, once that has run out of memory.

The pages and rows that hold a virtual table's data are always checked.

**Cost.** An import reads every full-text index. A file with a table of FTS2, or with an option that only a later SQLite knows, imports only once that table is dropped.

**Remedy.** `INSERT INTO v(v) VALUES ('rebuild')` mends the index of a table that opens and has content.

**Test.** `sqlite.TestAnImportFindsAChangedWordInAnIndexWithoutItsOwnContent` and `cli.TestEveryExportCarriesAChecksum`. For what was mended, `TestAnImportFindsDamageInEveryFullTextTable` and
`TestAFullTextIndexThatSQLHasPartedFromItsContentImports`.
