# A rescue ignores the backup if the only copy is damaged and set aside

Status: open

**Found by.** The tester of the core.

**How it shows.** Two disks of three are emptied, and the survivor restarts with a damaged file. Every rescue says that no node has a sound replica, though the backup has the database. Nothing is destroyed.

**Cause.** The backup alone is used only if [all earlier members are given up](rescue-of-a-lost-cell-ignores-the-backup.md). The rescue learns of them from copies in service, from sound ones that are set aside, or from `--lost`.

**Left to try.** Have `rescue.check` take the members from a damaged copy too. No fix has been tried.

**Test.** `simulation.TestARescueReadsTheBackupBesideADamagedCopyThatIsSetAside`.
