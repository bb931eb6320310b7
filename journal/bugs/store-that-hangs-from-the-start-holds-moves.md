# A store that had hung since a node's start held its moves and repairs for over a minute

Status: fixed

**How it showed.** The manual said so. It was not shown on real processes.

**Cause.** Replicas keep what is unsaved until the store is known to be away, or a database has been unsaved for a minute. A node without the archive's key tracks no database, so only its request's timeout ended the wait.

**Fix.** A store that has not answered within a minute of the start counts as away.

**Test.** `saver.TestAStoreThatHasNeverAnsweredHoldsTheLogsOnlyForAMinute`.

**Cost.** None.

**Found by.** It was a known issue.
