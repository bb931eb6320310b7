# A provision token could not import a directory

Status: fixed

**Found by.** The tester of access.

**How it showed.** `flotilla db import firms/` exited 1 with 403.

**Cause.** The command first lists all databases, which that scope may not.

**Fix.** Without the list it goes by each import's refusal, and says that a comparison takes an admin token.

**Test.** `security.TestTheScopeProvisionImportsADirectory`.

**Cost.** None.
