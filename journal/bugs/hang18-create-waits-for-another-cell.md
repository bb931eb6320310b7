# `db create` waited up to a minute while another cell was down

Status: fixed

**How it showed.** The creation took milliseconds, and the command then sat until its time-out.

**Cause.** It went on to ask whether the database had failed a migration, which needs every cell.

**Fix.** That question has 2 s, and the command says so if it got no answer.

**Test.** `main.TestACreationDoesNotWaitForTheListOfMigrations`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
