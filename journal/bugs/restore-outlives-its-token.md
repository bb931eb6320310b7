# A restore or fork outlived its token

Status: fixed

**Found by.** The fixer of tokens, from the code.

**How it showed.** A restore that waited for the bucket took back writes after its token had been revoked.

**Cause.** Of the administrative requests, only creations and exports had their token judged again.

**Fix.** Every request now carries its token. A fork is judged before its name is published, a migration before it enters the catalog, and a restore by the leader, before it commits. A leader on 0.1.0 judges none.

**Test.** `backup.TestARestoreOrForkEndsWithItsToken`.

**Cost.** A token must outlast its restore.
