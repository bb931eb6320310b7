# A full disk or a lack of memory took commits out of the feed

Status: fixed

**Found by.** The last record of 0.2, and the tester of the operator's tools, whose cases were `full-disk-drops-the-first-commits-of-a-feed`, `full-disk-refuses-a-delete-for-its-feed-entry` and `full-disk-and-a-new-setting-stop-all-feeds`.

**How it showed.** Inserts with a full-text trigger became resets, and trimmed unread commits. Updates of a database whose feed had yet to start were in no feed. A `DELETE` of 15 MB was refused for good, and after a new `--keep` no feed could be read.

**Cause.** Any deleted row, also a shadow table's or a `REPLACE`'s, counted as making room, and room for the reset came from the oldest entries. A large entry filled the pages that its deletion had freed. A reader wanted a write for every new setting.

**Fix.** Only a commit that takes more bytes out of ordinary tables than it puts in may be a reset, and is one beyond 64 KiB. A reset that does not fit renews the last one. Other commits are refused, also for want of memory. A setting that needs no event needs no write. [The options](../decisions/feed-at-its-limits.md#a-full-disk).

**Test.** `database.TestAFullDiskTakesNoCommitFromTheFeed`, `TestAFeedThatCannotStartOnAFullDiskLetsOnlyDeletionsPass`, `TestALackOfMemoryRefusesAWriteThatItWouldLeaveOutOfTheFeed`, `TestAnotherKeepTakesNoWrite`.

**Cost.** A deletion that frees no page is refused if the feed's last page has under 32 bytes left, and before cluster version 5 once resets have filled it. A feed that has yet to start cannot be read until there is room.
