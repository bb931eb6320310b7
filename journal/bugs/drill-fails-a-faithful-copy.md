# A drill blamed the backup for what a tenant's own SQL had done

Status: fixed

**How it showed.** An FTS4 table that was out of step with its content table, or a row that broke a `CHECK`, made the whole backup `failing`.

**Cause.** Any complaint of `integrity_check` failed the drill, though the file was byte for byte the committed one.

**Fix.** A drill leaves out `CHECK` constraints, and passes over complaints about full-text indexes. Damage to tables and indexes still fails it.

**Test.** `backup.TestADrillDoesNotBlameTheBackupForATenantsOwnSQL`.

**Cost.** If a virtual table cannot be opened at all, SQLite checks nothing, and the drill proves only the file's checksum.

**Found by.** The tester of backup.
