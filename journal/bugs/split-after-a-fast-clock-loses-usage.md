# A split of the directory lost usage after a clock had been ahead

Status: fixed

**Found by.** The tester of cells.

**How it showed.** Some databases were billed for fewer calls than they had, with no crash.

**Cause.** A split copies usage while it still changes, and then again from the day before the last that it found. With a row of a future day, that left out today.

**Fix.** Triggers count the changes to each day, and the second pass begins at the first day that has changed. That also covers a rescue or an old day's tally in between.

**Test.** `directory.TestASplitCopiesTheUsageThatComesMeanwhile`.

**Cost.** One more row is updated for each tally.
