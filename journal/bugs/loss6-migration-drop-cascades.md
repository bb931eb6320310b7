# A migration emptied a child table in every database

Status: fixed

**How it showed.** A file dropped or rebuilt a parent table, and later said `PRAGMA foreign_keys=ON` and dropped
another. The first drop cascaded, and both the dry run and the command exited 0.

**Cause.** One transaction has one setting, so the PRAGMA is sent first. That lifted the guard from the drops ahead of
it too.

**Fix.** A drop that must stay guarded needs a setting of its own, which cannot share a transaction with one that may
cascade. Such a file is refused, and a dry run stops between two such files. If the cluster has already accepted one,
the databases that have had it go on, and the others are listed as failed until it is withdrawn.

**Test.** `migrate.TestALaterPragmaDoesNotLetAnEarlierDropCascade`,
`TestAnAcceptedMigrationThatIsNowInvalidStopsOnlyThoseThatLackIt`, and `FuzzMigration`, which compares each accepted
file with its statements run one by one.

**Cost.** Such a file must be split in two, even if its first drop had no children.

**Found by.** The search for bugs in 31ebb87.
