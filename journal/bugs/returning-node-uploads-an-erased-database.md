# A node that had been down uploaded an erased database's rows

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** They were in the bucket for a minute, after the erasure had succeeded.

**Cause.** A node sent the packs from before its restart or pause whole.

**Fix.** It leaves out the sections of erased databases.

**Test.** `saver.TestANodeThatReturnsUploadsNothingThatWasErased`.

**Cost.** A listing after each failure, and each minute while packs are late. One for each pack kept a slow store from ever catching up (`backup.TestABacklogTakesOneListing`).
A node that is paused within an upload, or within that minute, still sends its pack, and the next tidying removes it.
