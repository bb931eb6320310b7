# A full survivor blocked a rescue that the backup could have made

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Two nodes of three were lost, and the third's disk was full. Every rescue failed for want of room, also after two empty nodes had joined.

**Cause.** A rescue went on to another source only from a copy that was damaged.

**Fix.** If the backup has the database, a copy without room is passed over like a damaged one, and another node makes the database. Where the copy has later entries than the backup, that needs `--without-damaged`, and the copy stays set aside.

**Test.** `TestARescueGoesOnFromTheBackupIfTheSurvivorHasNoRoom` in `test/backup`.

**Cost.** None.
