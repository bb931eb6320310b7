# A call that queues for a slow disk is refused only after a second

Status: fixed

**Found by.** A developer, while [measuring slow disks](slow-disks-still-bring-elections.md#measurements).

**How it showed.** On slow disks that also stalled, p99 of the refusals was 938 ms in one phase and 1,004 ms in the next. The bar is a second.

**Cause.** While the disk is behind, a call could queue for 900 ms, and that is looked at only when the call before it has ended.

**Fix.** It may queue for 600 ms (`database/diskwait.go`). No later run had such stalls, so the effect has not been measured.

**Test.** `database.TestACallThatASlowDiskHoldsUpIsRefusedWithinASecond`.

**Cost.** While the disk is behind, a call that would have begun after 600 to 900 ms is refused.
