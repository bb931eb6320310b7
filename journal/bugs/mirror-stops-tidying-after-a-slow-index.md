# The mirror never gave a column its type again, once its user had held the write lock

Status: fixed

**Found by.** The tester of [the fix that gave it types](mirror-answers-a-report-differently.md), whose other cases were `one-tenants-columns-blow-up-the-mirror`, `one-tenants-real-column-blows-up-the-mirror`, `one-tenants-types-rebuild-the-mirrors-indexes` and `one-tenants-types-stall-the-mirror`.

**How it showed.** After a slow `CREATE INDEX`, a retyped column stayed without a type. And one tenant's empty table of 1,100 columns made the file 450 times as large.

**Cause.** A transaction that could not begin had no start time, so the rest after it was 292 years. Adding many columns copied the table.

**Fix.** Tidying is retried, and fails `--once`. Columns are added and retyped in place, once for a page of migrations, and only the indexes that name them are rebuilt.
The first edit in place wrote a tenant's spelling `Invoices` into the row of `invoices`, which a later `DROP` then left behind, and no reader could open the file. The same tester found that within minutes, as `table-name-in-another-case-corrupts-the-mirror`. The seeded test now varies the case.

**Test.** `consumers.TestATableThatCouldNotBeGivenItsTypesIsTriedAgain`, `TestOneTenantsColumnsTakeNoRoomInTheOthersRows`, `TestAPageOfMigrationsCopiesATableOnce`.
