# After a cell was rescued, a migration ran again on imported databases

Status: fixed

**Found by.** The tester of cells.

**How it showed.** Prices of 1200 became 120000.

**Cause.** Only the directory knew that their past was unknown, and a rebuilt shard listed all that it had missed as known.

**Fix.** It lists them as unknown, unless the archive's list or the row of their predecessor says otherwise.

**Test.** `directory.TestARebuiltShardDoubtsThePastOfWhatItsSurvivorMissed`.

**Cost.** Without a backup, such a database may need `--applied-through` although it was made here.
