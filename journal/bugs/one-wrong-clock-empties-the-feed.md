# One node's wrong clock took fresh commits out of the feed

Status: fixed

**Found by.** A review, and the tester of the core, whose other case was `one-fast-write-keeps-expired-commits-readable`.

**How it showed.** One write at a leader that was two hours ahead deleted all commits of a feed that keeps one. A read through such a node skipped them. A slow leader's commits were born expired, and a commit dated ahead kept all later ones from expiring.

**Cause.** Dates and expiry went by the wall clock of whichever node acted.

**Fix.** They go by the median of the cell's clocks, which the monotonic one carries on. An entry that is dated ahead expires with the next. [The options](../decisions/feed-at-its-limits.md#clocks).

**Test.** `feeds.TestOneWrongClockIsOutvoted`, `database.TestWrongClocksNeitherKeepNorDropOtherEntries`.

**Cost.** A call to each mate every ten minutes. A node serves no feed until one has answered.
