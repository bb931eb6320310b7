# Rot in a database's last entry set all of a node's replicas aside

Status: fixed

**Found by.** The tester of the core.

**How it showed.** One bit of one row was flipped in two logs. Both nodes set every replica aside, and eight other databases stopped.

**Cause.** A large log is opened from its outlines, which have no data. The rot was met a moment later, as the entries past the saved commit were loaded, and there any damage counted as the whole log's.

**Fix.** Rot or a bad sector that is met there costs that replica alone, like rot that is met sooner or later.

**Test.** `wal.TestRotInTheTailCostsOnlyItsStream`.

**Cost.** None.
