# A database that was undeleted with `--migrate` could not be restored `--before-migration`

Status: fixed

**How it showed.** The restore said that it was created with that file. The bookmark of its earlier life worked.

**Cause.** Its migrations run before it is served, when it has no bookmark of its own.

**Fix.** They record the bookmark of the state that was undeleted, as those of a restore in place do. A fork still counts as created with its files, since it cannot be restored to a state of another name.

**Test.** `backup.TestAnUndeletedCanaryCanUndoItsMigration`.

**Cost.** None.

**Found by.** The tester of [a fix](restore-reruns-a-paused-migration.md), which extended this to paused migrations.
