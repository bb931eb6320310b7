# A report found other rows in the mirror than in the database

Status: fixed

**Found by.** A new user.

**How it showed.** `amount >= '100.00'` and `payee = 'acme'` found nothing.

**Cause.** Its columns had no affinity or collation, by design.

**Fix.** They have them where all sources agree. Exports and, from cluster version 5, events say what they are. A file of 0.2.0 has each database copied anew. [The options](../decisions/feed-at-its-limits.md#types).

**Test.** `consumers.TestTheMirrorComparesAsItsSourcesDo`, `TestAMirrorWithoutTypesGetsThem`.

**Cost.** A change of type rebuilds the user's indexes on that column, and losing REAL rewrites its whole numbers. Before version 5, each migration copies its database.
