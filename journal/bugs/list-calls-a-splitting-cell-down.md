# While names changed cells, a list left a part of the directory out

Status: fixed

**Found by.** The tester of cells.

**How it showed.** With ten nodes up, `db list` during `cell weight` lacked a quarter of the databases, and said that a cell did not answer.

**Cause.** It probed each shard with the span that it had at first, which a shard that has split never answers for again.

**Fix.** Each attempt probes the shards that have that span now.

**Test.** `directory.TestAShardThatHasJustSplitIsNotSilent`.

**Cost.** None.
