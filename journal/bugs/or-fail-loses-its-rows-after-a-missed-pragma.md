# `OR FAIL` acted as `OR ABORT` after a refused `OFF`

Status: fixed

**How it showed.** `UPDATE OR FAIL` got SQLite's error, but the rows before the conflict were undone, although it set off no action.

**Cause.** The rehearsal's error was taken for the statement's, which never ran.

**Fix.** A statement runs if it fails in the same way with foreign keys on and off. Otherwise it is still undone whole.

**Test.** `database.TestOrFailKeepsItsRowsAfterAMissedOffUnlessAnActionRan`.

**Cost.** While such an `OFF` stands, a statement that may cascade and breaks a constraint runs four times.

**Found by.** The tester of clients.
