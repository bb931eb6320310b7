# Clearing up after a failed sync could hide it

Status: fixed

**How it showed.** In nine seeds of the simulator a checkpoint's sync failed, the removal of its temporary file met a planted panic, and
the node went on.

**Cause.** The panic took the error's place, and a panic ends only one replica.

**Fix.** Neither a checkpoint nor a new copy does anything more on the disk after a failed sync. The next start removes what is left.

**Test.** `pages.TestNothingFollowsAFailedSync`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
