# Survivors forgot the deletions of their last second, and a rescue revived those databases

Status: fixed

**Found by.** A tester of the fix for deletions that a rescued directory forgets.

**How it showed.** Of seven nodes one was away, and 26 databases were deleted in half a second. Then all were killed, and four were lost for good.
Two of the survivors had heard of every deletion, but after the rescue six of the databases took writes again. With two seconds before the kill, none did.

**Cause.** A node [remembers deletions](rescued-directory-forgets.md) in a file, which it wrote at most once a second, after it had answered and
destroyed its replica.

**Fix.** It waits for that file first (`janitor/memory.go`). Deletions that come together share a sync. The wait ends after a second, so that a disk which
hangs stops no deletion: such a node counts as one that was away.

**Test.** `simulation.TestADeletionIsOnEveryDiskWhenItIsAnswered`.

**Cost.** A deletion waits for a sync of that file and its directory on every node of its cell, for a second at most.
