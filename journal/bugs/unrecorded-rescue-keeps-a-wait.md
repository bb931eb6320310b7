# No rescue ended a wait of the root while its last rescue was unrecorded

Status: fixed

**Found by.** A tester of the fixes of the rescue.

**How it showed.** The root had once been rescued, by a build that did not record [which replica it kept](second-rescue-of-the-root-goes-unrecorded.md). Later two of
three nodes were restored from copies, and waited for the third. `db rescue --all --lost n3` failed after 10 s, and they went on waiting.

**Cause.** A rescue first recorded the [unfinished one of the root](interrupted-rescue-of-the-root.md), and only then ended waits. But a root that waits records nothing.

**Fix.** Waits are ended first (`rescue/rescue.go`).

**Test.** `simulation.TestAnUnrecordedRescueOfTheRootDoesNotKeepAWaitFromEnding`.

**Cost.** A rescue that may not end a wait, since a node is silent, leaves the record to the next.
