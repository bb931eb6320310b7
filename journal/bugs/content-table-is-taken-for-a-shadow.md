# A table `NAME_content` beside a full-text index `NAME` could not be written, and the mirror left it out

Status: fixed

**Found by.** The tester of reports, and a check of the feed.

**How it showed.** It imported, and had the only copy of the text.

**Cause.** SQLite knows a shadow table by its name alone, and so did the feed.

**Fix.** The feed goes by the index's options. An import, a `CREATE VIRTUAL TABLE` or a rename that would freeze the index's own content is refused. [Other such tables](table-named-like-a-shadow-is-read-only.md) still load. In a database that has one, drop the index, and make it under another name.

**Test.** `sqlite.TestNoVirtualTableTakesANameThatWouldFreezeATable`, `consumers.TestNoTenantsNamesStopTheMirror`.
