# One write under a fast clock spoiled restores by time

Status: fixed

**Found by.** The tester of contracts.

**How it showed.** A leader's clock was an hour ahead for one write. A restore to a later, correct time exited 0 without any of the writes since.

**Cause.** A replay stopped at the first change that was stamped after its time, and took for granted that stamps rise.

**Fix.** `backup/clocks.go` looks at the stamps on both sides of that point. If they fall by over two seconds, or the next lies in the future, the time is refused with two bookmarks.
We did not make the stamps rise by force, which would only hide it. A clock whose error makes no stamp fall cannot be told from a right one.

**Test.** `backup.TestATimeThatAWrongClockLeavesInDoubtIsRefused`.

**Cost.** A restore by time reads up to two more logs.
