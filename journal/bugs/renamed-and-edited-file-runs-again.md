# A migration that was both renumbered and edited runs again on an import

Status: open

**Found by.** The tester of [a fix](renumbered-folder-runs-again-on-imports.md), from the code.

**How it shows.** An export has had `2_cents`. The folder now has it as `3_cents`, with other text, and the database gets that too.

**Cause.** A database records only a file's name and checksum, and both differ.

**Why nothing mends it.** That record is the same as if `2_cents` had been withdrawn and `3_cents` were its correction, which must run.

**Test.** `migrate.TestAFileThatWasRenamedAndEditedDoesNotRunAgain`, expected to fail.
