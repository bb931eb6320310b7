# A restore by time could lack a write that a new leader had acknowledged

Status: fixed

**Found by.** The fixer of backup, from the code, while looking for [a fork that was one row short](paused-leader-dates-a-write-late.md). It was then reproduced in a test.

**How it showed.** A leader hands over, is held up, and dates its last commit up to 200 ms after its proposal. Its successor has acknowledged the next write by then. A time between the two stamps gave neither.

**Cause.** A replay stopped at the first change that was stamped after the time.

**Fix.** It goes on to the last change that is stamped before the time, if the stamps fall by no more than right clocks allow. All before that change had been proposed by then.

**Test.** `saver.TestATimeHasEveryWriteThatASuccessorAcknowledgedBeforeIt`.

**Cost.** Such a restore reads its objects twice.
