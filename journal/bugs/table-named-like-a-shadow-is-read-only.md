# A table that is named like a part of a full-text index cannot be written

Status: open

**Found by.** The fixer of [the case in which it is the index's content](content-table-is-taken-for-a-shadow.md).

**How it shows.** With `page_content` beside an index `page` whose content is elsewhere, or `old_docsize` beside an FTS3 table `old`, each write gets "may not be modified". Reads, exports and the mirror have its rows.

**Cause.** SQLite's defensive mode knows a shadow table by its name alone.

**Tried.** To refuse every such import and `CREATE VIRTUAL TABLE` also refused dumps that 0.2.0 loads, and whose tables are only read. To compile such a write without defensive mode would let its triggers write to real shadows, and was not built.

**Test.** `sqlite.TestATableThatIsOnlyNamedLikeAShadowCanBeWritten`.
