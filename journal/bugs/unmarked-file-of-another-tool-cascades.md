# A migration ran or skipped a foreign key's action without having asked for that

Status: fixed

**How it showed.** In four cases, each with exit 0. `unmarked-file-of-another-tool-cascades`: a `REPLACE` of two accounts deleted all 100 postings. `rebuild-by-delete-escapes-its-guard`: so did a rebuild whose copy had `IF NOT EXISTS`.
`marked-file-that-relies-on-a-cascade-is-taken`: a new account got the postings of a deleted one. `migration-with-keys-on-commits-orphans`: 50 postings lost their account.

**Cause.** A file got one setting of foreign keys, which was guessed from its comments and from the shape of its SQL. Violations were looked for only under one setting, and only counted.

**Fix.** [Each statement gets what the file has asked for](../decisions/migration-rules.md), and fails if it has asked for nothing and the setting makes a difference. Violations are compared by their keys.

**Test.** `migrate.TestAKeysActionRunsOrIsSkippedOnlyAsTheFileAsks` and `TestAMigrationKeepsTheMeaningThatItWasAcceptedWith`.

**Cost.** It waits for cluster version 3. A file that changes rows reads all child tables twice. A statement that has both triggers and keys with actions may run twice, once to be rolled back.

**Found by.** The tester of the operator's tools.
