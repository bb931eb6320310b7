# An import misses damage in some full-text tables

Status: open

**Found by.** Two testers of the fix for [virtual tables that do not open](bug-import-takes-a-virtual-table-that-does-not-open.md).

**How it showed.** Each of these files was damaged by hand, and its import answered 201:

| The table | The damage | A search then |
|---|---|---|
| FTS5 with `content=''` or `content=t` | in the row that names its format | failed |
| FTS4 with `matchinfo=fts3` or `languageid=l` | a letter of a word in the index | missed the row |
| FTS5 with `detail=none` | a letter of `detail`, or of `fts5` | failed |
| Plain FTS5, in a file of 1.2 GB | a length in the index | got `SQLITE_NOMEM` |

Without those options, or in a small table, such damage is refused, unless it is in the name of the module. The pages and rows that hold a virtual table's data are always checked.

**Cause.** The import has a virtual table check itself only if all its options are among a few that leave it nothing but its own rows to index
(`isSelfContained`). An unknown module or option may be another SQLite's. And a wrong length makes the check run out of memory, as a sound table can:
the two are told apart by rebuilding the index, which must fit in 512 MiB.

**What was tried.** To check every virtual table. That refused three of eleven databases that ordinary SQL had made, and whose exports must import: FTS4 tables that
were behind their content, had lost it, or had a `compress=` which loses something. It did nothing for the large table. Nor can any check find a changed
word in an FTS5 index that has no content to compare it with.

Left to try: to check every FTS5 table, and FTS4 with `matchinfo=` or `languageid=`. The sound ones of those eleven passed, but it must first be shown that no
history of wrong `'delete'` commands or changed languages fails that check, since a refused export is worse than this. And to rebuild a large index in a temporary file.

**Remedy.** Run `PRAGMA integrity_check` on a file from elsewhere before importing it. `INSERT INTO v(v) VALUES ('rebuild')` mends the index of a table that
opens and has content. An export's manifest has a checksum for each file.

**Test.** `sqlite.TestAnImportFindsDamageInEveryFullTextTable`.
