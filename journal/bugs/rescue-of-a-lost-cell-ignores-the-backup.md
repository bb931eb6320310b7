# A rescue dropped the databases that only the backup had

Status: fixed

**Found by.** The tester of cells.

**How it showed.** A whole cell was lost, with all of it saved. `db rescue --all` exited 0, and its databases were gone without being named.

**Cause.** A shard was rebuilt from the nodes alone, and the backup was consulted only for a database of which some node had a sound copy.

**Fix.** The backup's names are claims on a rebuilt shard too. A database without a sound copy is founded from the backup. If no copy says who its members were, its nodes must be named as lost,
since a disk that was only unmounted could return and serve.

**Test.** `TestARescueBringsBackADatabaseThatOnlyTheBackupKnows` in `test/backup`.

**Cost.** The rescue of a shard reads the bucket, and needs `--without-backup` while that is away.
