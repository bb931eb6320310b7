# Stopping the backup with a full bucket and a dead leader deleted the unsaved history

Status: fixed

**Found by.** The tester of the backup's fixes.

**How it showed.** The bucket refused uploads only, and a database's leader was killed. `backup stop` succeeded, and `recover --at` then lacked a row from that time.

**Cause.** [The earlier fix](replacing-an-archive-drops-the-spool.md) took a store that could be read for proof that new leaders would send what a dead node had not.

**Fix.** If a member does not report, a follower keeps changes, or a database is behind, a stop or a move waits until every database is reported saved up to the time of the command. After ten seconds it is refused.

**Test.** `TestAStopWithAFullBucketGivesUpNoDeadNodesSpool` in `test/backup`.

**Cost.** Such a stop takes longer. While a database has no leader or cannot be saved, it needs `--discard-unsaved` even if the store works.
