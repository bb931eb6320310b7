# Restores and reports of usage needed the root's cell

Status: fixed

**Found by.** The tester of cells.

**How it showed.** With that cell down, `db restore` in another was refused after 17 s, and `db usage` exited 3.

**Cause.** A restore asked only the root which migrations its state lacks. And only the root listed the days on which a node had lost counts.

**Fix.** Without the root, a restore goes by its shard's copy of the migrations, as a creation does. Those days are listed in every shard.

**Tests.** `TestARestoreLearnsOfMigrationsWhileTheRootsCellIsDown` and `TestUsageKnowsItsGapsWhileTheRootsCellIsDown` in `cluster/simulation`.

**Cost.** Such a restore first waits about 5 s for the root. After a crash, a node writes once to each shard.
