# A database was served before its migrations had run

Status: fixed

**How it showed.** `import-answers-before-a-large-migration-has-run` and `database-is-created-without-migrations-while-names-move`: after 201 a client posted 1234 cents, and a late migration made 123400 of them.
A restore with `--migrate` whose leader died left a database without a migration, while `flotilla migrate` exited 0.

**Cause.** The name was published first. One attempt at the migrations followed, whose error was dropped.

**Fix.** The file gets its migrations before it is founded or restored, so no crash can come between. To repeat the later attempt would only have mended the answer, and not what a client sees who retries and gets 409. A gate at the leader would have needed a new format, and someone to open it after a crash.
The later attempt remains, for a migration that was released meanwhile. It is now repeated, and its failure is `OUTCOME_UNKNOWN`.

**Test.** `cli.TestNoClientSeesADatabaseAheadOfItsMigrations`.

**Cost.** With migrations, a new database is sent to its nodes as a file. They run at the node that takes the request, for up to 15 minutes. A creation fails if that node can learn neither from the root nor from its shard what they are.

**Found by.** The tester of the operator's tools, and the reader of the project's own list of known bugs.

The first version gave a file nothing if its node had yet to hear of any migration, as for a moment after the first. `cli.TestNoClientSeesADatabaseAheadOfItsMigrations`
failed 6 of 24 runs for that. Now a creation always asks, which costs one more read of the root or its copy.
