# A node that had been down uploaded an erased database's rows

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** They were in the bucket for a minute, after the erasure had succeeded.

**Cause.** A node sent the packs from before its restart or pause whole.

**Fix.** It leaves out the sections of erased databases.

**Test.** `saver.TestANodeThatReturnsUploadsNothingThatWasErased`.

**Cost.** One listing for each pack that has waited for over two seconds.
