# A cascade ran ten minutes after an `OFF` was refused

Status: fixed

**Found by** the reader of the project's own journal.

**How it showed.** A program ignored the refusal of its `PRAGMA foreign_keys = OFF`. For ten minutes its cascades were refused, and then one deleted the children.

**Cause.** The note of the missed `OFF` is a row in the table of keys, and lasted as long as a key's result.

**Fix.** It says until when it lasts, which is the token's expiry, or a day on an insecure cluster. When its row is retired it is recorded anew, unless an `ON` has followed.
A leader of 0.2 reads it as before, and so still forgets it. A program that changes to a new token has no note.

**Test.** `database.TestAMissedOffIsRememberedUntilAnOn`.

**Cost.** One row is written again for each such token and database, every ten minutes in which keys are recorded.
