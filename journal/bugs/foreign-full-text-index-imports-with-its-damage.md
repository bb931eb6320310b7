# A damaged full-text index in a file from elsewhere can be imported

Status: open

**Found by.** Two testers of the import. [What a check can find](import-misses-damage-in-some-full-text-tables.md) is mended, and an export has a checksum.

**How it shows.** One letter of a word is changed in the index of an FTS5 table with `content=''`. The file imports, and a search for that word misses its row, as it does in stock SQLite.

**Why no fix is possible.** Inserting the other word makes the same file, byte for byte, and that one is sound. The same holds with `content=t`, since a table may index other text than its content has.

**Remedy.** If the table has content, `INSERT INTO v(v) VALUES ('rebuild')`.

**Test.** `sqlite.TestAnImportFindsAChangedWordInAFileFromElsewhere`, expected to fail.
