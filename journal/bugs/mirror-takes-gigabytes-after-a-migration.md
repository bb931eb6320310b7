# The mirror took 3.5 GB for a fleet of 108 MB

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** Each of 40 databases had all its rows updated.

**Cause.** 32 workers each held a page and its parsed rows.

**Fix.** A page over 1 MiB goes to a temporary file, and is parsed as it is applied or posted. The case now takes 176 MiB.

**Test.** `consumers.TestALargeCommitIsNotHeldInMemory`, `TestALargeCommitIsPostedWhole`.

**Cost.** A page over 4 MiB is asked for twice, the second time with one of eight slots.
