# The shell committed a transaction without a statement that it had not sent

Status: fixed

**How it showed.** A transaction was pasted in Latin-1. One `INSERT` was "not run", and the `COMMIT` kept the other. And a `BEGIN` behind an error on its
line was dropped, so that the next lines committed one by one.

**Cause.** Only a statement that failed on its way to a node made the shell refuse the rest.

**Fix.** So does any that the shell withholds: one that is not UTF-8, or that follows an error on its line.

**Test.** `main.TestTheShellCommitsNothingWithoutAStatementThatItWithheld`.

**Cost.** After an error in a line of several statements, an open transaction can only be rolled back.

**Found by.** A tester of the clients.
