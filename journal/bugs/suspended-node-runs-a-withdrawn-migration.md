# A node that woke from a suspension ran a withdrawn migration

Status: fixed

**Found by.** The tester of the core.

**How it showed.** The machine that ran the job was suspended, so that its monotonic clock stood still. The migration was withdrawn, and every database's write lock was seen free. On waking, the node gave the migration to up to 114 more of 200 databases. A plain SIGSTOP did not show it.

**Cause.** The check under the write lock took a reading of the catalog that was up to 250 ms old, and a withdrawal slept twice that long. That is a lease.

**Fix.** That check now takes only a reading that began after the lock was taken. Visits that wait together share one. We did not age the reading by the wall clock too, since that can be wrong as well.

**Test.** `migrate.TestAReadingThatSeemsRecentRunsNoWithdrawnMigration`.

**Cost.** A migration holds each database's write lock for up to two more reads of the root, and a cell's steward has one such read in flight at a time. It was not timed.
