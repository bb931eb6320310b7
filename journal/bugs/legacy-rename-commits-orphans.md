# Seven faults in the first fixes to migrations and dumps

Status: fixed

**How it showed.** `legacy-rename-commits-orphans`: a rename under `legacy_alter_table` left 100 orphans. `quoted-name-is-still-a-string` and `definition-ahead-of-its-column-is-refused`: a view or trigger was judged before its file had ended.
`accepted-check-leaves-new-databases-empty`: the rule for new `CHECK`s hit accepted migrations. `deletes-beside-a-trigger-time-out`: each deletion read all children twice.
`dump-with-rowids-is-told-to-have-them` and `import-misnumbers-an-index-over-a-view`: the check of a dump's rowids was too wide in one way, and too narrow in another.

**Cause.** Each new check was made at the wrong moment, or of the wrong objects.

**Fix.** Renames are checked for orphans, and views and triggers at a file's end. Accepted SQL is exempt. Only children that a statement's triggers open are compared. A dump that names rowids is trusted, and a view that does is not.

**Test.** `migrate.TestAKeysActionRunsOrIsSkippedOnlyAsTheFileAsks`, `sqlite.TestStoredDefinitionsKeepTheirQuotedStrings`, `TestADeletionBesideATriggerReadsNoWholeChild` and `dump.TestOnlyAnIndexOverRenumberedRowsIsRefused`.

**Cost.** Each migration compiles the views and triggers that have double quotes twice.

**Found by.** The tester of the fixes to migrations and dumps.
