# A key's result shows any writer rows that have since been deleted

Status: open

**How it showed.** A second token repeats a keyed `DELETE ... RETURNING`, with its key and its exact body, and gets the rows.

**Cause.** A result belongs to its key, not to a token.

**What was tried.** Exports and read-only tokens get no results. To bind one to its token would keep it from a client whose token was renewed before its retry, which no node can tell from another writer.

**Test.** `database.TestAKeysResultShowsAnotherWriterNoDeletedRow`.

**Found by.** The reader of the project's own list of known bugs.
