# `node remove` discarded the changes that waited in the node's spool

Status: fixed

**How it showed.** With the bucket away, a healthy leader was removed with exit 0. The state before a wrong `DELETE` was then in a gap.

**Cause.** A removal asked a drained node about copies that were set aside and about usage, but not about its spool.

**Fix.** The node must first show that nothing waits there, or send it. Otherwise the removal is refused, and the node stays drained. A node of 0.1.0 is asked to flush, which needs the store.
[The followers' reserve](node-dies-while-the-bucket-is-away.md) alone closed the first case, but not the replacement of all of a database's nodes.

**Test.** `backup.TestANodeIsReplacedDuringAnOutage`, `saver.TestASpoolIsVacatedWithoutTheStoreOnlyIfNothingWaits`.

**Cost.** During an outage, a node that has led writes can be removed only after it is stopped.

**Found by.** The tester of cells.
