# The mirror never gave a column its type again, once its user had held the write lock

Status: fixed

**Found by.** The tester of [the fix that gave it types](mirror-answers-a-report-differently.md), whose other case was `one-tenants-columns-blow-up-the-mirror`.

**How it showed.** After a slow `CREATE INDEX`, a retyped column stayed without a type. And one tenant's empty table of 1,100 columns made the file 450 times as large.

**Cause.** A transaction that could not begin had no start time, so the rest after it was 292 years. Adding many columns copied the table.

**Fix.** Tidying is retried, and fails `--once`. Columns are added and retyped in place.

**Test.** `consumers.TestATableThatCouldNotBeGivenItsTypesIsTriedAgain`, `TestOneTenantsColumnsTakeNoRoomInTheOthersRows`.
