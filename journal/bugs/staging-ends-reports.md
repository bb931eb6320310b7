# A large write ended snapshots before it had committed

Status: fixed

**Found by.** The tester of large writes and reads.

**How it showed.** While an `UPDATE` of 234 MiB was staged, three of 14 read-only transactions got `NOT_APPLIED`.

**Cause.** A snapshot kept the staged pages too, and they counted against the limit for old ones. The oldest snapshot was then ended first, though it held none.

**Fix.** A query is pinned before the trailing staged steps (`Store.PinUnstaged`). If one snapshot keeps most of the memory, as just after such a write's commit, that one is ended first.

**Test.** `pages.TestAWriteThatIsStagedEndsNoSnapshot`, `TestASnapshotThatKeepsALargeWriteGoesBeforeOlderOnes`, and `large.TestAWriteThatIsStagedEndsNoSnapshot` on a real node.

**Cost.** Each commit's header is parsed twice more. A report that begins between a large write's commit and its checkpoint can still pass the limit.
