# A quoted name that is no column was taken for a string

Status: fixed

**How it showed.** `misspelled-quoted-column-is-a-string`: Kysely's `sum("cent")` gave 0, and a `DELETE` took every row. `drizzle-rebuild-stores-a-columns-name`: drizzle-kit's rebuild stored `'tax'` in the new column `tax` of every row.

**Cause.** SQLite's default, which libSQL turns off.

**Fix.** SQLite logs each such string as it compiles. The text is then compiled again with backticks, which fails only if the name was in the text itself. To turn SQLite's option off would also have broken stored views and triggers.
A new view, trigger or column is tried in a savepoint, since SQLite looks its names up later. A new table or index may repeat a string of a stored one, or of the table that was dropped last, which is how Knex rebuilds.

**Test.** `sqlite.TestAQuotedNameThatIsNoColumnIsAnError`, `TestStoredDefinitionsKeepTheirQuotedStrings` and `migrate.TestAKeysActionRunsOrIsSkippedOnlyAsTheFileAsks`.

**Cost.** Hand-written SQL with such strings must change. A statement that reaches a stored one is compiled twice.

**Found by.** The testers of the clients and of the connectors.
