# Some readers of a feed could take what all needed

Status: fixed

**Found by.** The tester of the feed. The cases were `two-slow-readers-stop-all-large-commits` and, from the tester of tokens, `waiting-reads-use-up-all-open-files`.

**How it showed.** Two slow readers kept all others from any commit over 256 KiB. 950 waiting reads at each node left the leader no files.

**Cause.** A large read kept one of two slots until its last byte was sent. Each waiting read had a connection to the leader.

**Fix.** Large entries count by their bytes, with a share for each database and token. A node makes 128 calls that wait, and holds 256; other readers ask once a second.

**Test.** `feeds.TestSlowReadersTakeOnlyTheirShare`, `TestOnlySomeReadsWaitAtTheLeader`.

**Cost.** Beyond those, a waiting reader hears of a commit up to a second later.
