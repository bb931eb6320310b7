# On a slow disk, urgent checkpoints get a tenth of it

Status: fixed

**Found by.** A tester of the fix for [slow disks](hang5-slow-disk-stops-all-writes.md).

**How it showed.** At month end on disks of 500 operations and 20 MiB a second, the memory for deltas filled and under a tenth of
the writes was taken, while the disks moved 6 to 11 MiB a second.

**Cause.** On such a disk every slice of background work looks like a stall, so [the budget's](../decisions/disk-budget.md) pace sank to its lowest,
162 operations a second. The log and the clients' reads spent all of that, and each slice then waited 400 ms, however urgent it was.

**Fix.** Urgent work waits at most 25 ms at any pace (`disk/budget/budget.go`). Still only three slices are with the disk at once.
The same disks then moved 16 to 20 MiB a second.

**Test.** `budget.TestUrgentWorkGetsAFairPartOfASlowDisk`, in which it got 1.8 MiB a second.

**Cost.** While checkpoints are urgent, the log and the clients' reads share a fuller disk. A volume of less than 30 MiB a second that
stops once its allowance is spent may then do so more often; that was not measured.
