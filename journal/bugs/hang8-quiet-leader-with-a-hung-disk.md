# A quiet leader whose disk hung kept its databases

Status: fixed

**How it showed.** With the cluster idle, the leader's file system was stopped. Its database took no write until some other
database's write reached that node.

**Cause.** Only the log's syncs judge a disk. A call reads the file before it proposes anything, so it hung before there was a sync.

**Fix.** If a call has been under way for half a second to a second and the log has not been synced meanwhile, the node starts a sync
(`Engine.probeDisk`). A disk on which only reads hang, and syncs do not, is [found by timing them](leader-whose-reads-hang.md).

**Test.** `sim.TestQuietLeaderNoticesThatItsDiskHangs`.

**Cost.** One needless sync for a long statement on a node that writes nothing else.

**Found by.** The search for bugs in 31ebb87.
