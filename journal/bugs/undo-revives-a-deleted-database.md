# Undoing a migration brought back a database that had been deleted meanwhile

Status: fixed

**How it showed.** A database was deleted between the guide's second and third steps, or before the third was repeated. That step imported it again. If
its name had passed to another customer, it noted that database as restored, and a later undo put the first customer's rows in its place.

**Found by.** A tester of the fix for [namesakes](undo-restores-a-namesake.md).

**Cause.** The step compared two manifests, and never the live database. It took any missing one for its own, interrupted work.

**Fix.** It goes on only with a database whose id is still live, or which it has noted that it was about to delete.

**Test.** `cli.TestAnUndoSparesWhatWasDeletedOrReplacedMeanwhile`.

**Cost.** One more listing of the databases.
