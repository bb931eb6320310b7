# A rescue ignored the backup if the only copy was damaged and set aside

Status: fixed

**Found by.** The tester of the core.

**How it showed.** Two disks of three were emptied, and the survivor restarted with a damaged file. Every rescue said that no node had a sound replica, though the backup had the database. Nothing was destroyed.

**Cause.** The backup alone is used only if [all earlier members are given up](rescue-of-a-lost-cell-ignores-the-backup.md). The rescue learnt of them from copies in service, from sound ones that were set aside, or from `--lost`.

**Fix.** A damaged copy's log names them too. It counts if it is the furthest copy, is not forked, and names every node at which the directory has the group. If it had got further than the backup,
the rescue [asks for `--without-damaged`](rescue-only-warns-of-a-further-copy.md) before it gives anything up.

**Test.** `simulation.TestARescueReadsTheBackupBesideADamagedCopyThatIsSetAside` and `rescue.TestADamagedCopyNamesTheMembersOnlyIfItsGroupHasNotLeftIt`.

**Cost.** None is known. A copy whose log cannot be read names nobody, so the rescue is still refused beside that.
