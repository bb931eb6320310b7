# A database that is undeleted with `--migrate` cannot be restored `--before-migration`

Status: open

**How it showed.** The restore says that it was created with that file. The bookmark of its earlier life works.

**Cause.** Its migrations run before it is served, when it has no bookmark of its own.

**What was tried.** Nothing yet. To run them later would run them on new data. An undelete could record the earlier life's bookmark.

**Test.** `backup.TestAnUndeletedCanaryCanUndoItsMigration`.

**Found by.** The tester of [a fix](restore-reruns-a-paused-migration.md), which extended this to paused migrations.
