# A rescue passed over two copies with every write, because their disks were marked as forked

Status: fixed

**Found by.** The tester of [the fix that caused it](rescue-prefers-an-abandoned-history.md). No release had it.

**How it showed.** An old disk without a replica of the database was confirmed, and two holders of that database returned and retired. The rescue took the stale third replica, with none of 20 acknowledged rows.

**Cause.** A disk marks all its copies, also those of groups that never parted. The fix took the mark for proof that a history had been given up.

**Fix.** A rescue and a salvage compare committed terms (`membership.Tip`). A marked copy competes if it continues every unmarked one, and is passed over if it differs from one.
If neither is known and it is further, the rescue is refused until `--node` chooses, and the salvage is unverified. A system database never goes on from a marked copy unasked.

**Test.** `rescue.TestAForkedCopyCountsOnlyIfItContinuesTheLivingOne`, `salvage.TestAForkedDisksCopyBeatsOneThatOnlyLags`.

**Cost.** Two more numbers in each replica's status between nodes.
