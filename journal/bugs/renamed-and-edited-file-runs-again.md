# A migration that was both renumbered and edited runs again on an import

Status: fixed

**Found by.** The tester of [a fix](renumbered-folder-runs-again-on-imports.md), from the code.

**How it shows.** An export has had `2_cents`. The folder now has it as `3_cents`, with other text, and the database gets that too.

**Cause.** A database records only a file's name and checksum, and both differ.

**Fix.** That record is the same as if `2_cents` had been withdrawn and `3_cents` were its correction, which must run. We had taken that for proof that nothing could mend it, but both can be refused:
[an unknown name stops its database](../decisions/unknown-past.md) until it is retired.

**Test.** `migrate.TestAFileThatWasRenamedAndEditedDoesNotRunAgain`.
