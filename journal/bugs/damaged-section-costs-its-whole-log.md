# One damaged section cost a recovery up to an hour of sound changes

Status: fixed

**Found by.** The tester of backup, from the code. It was then reproduced in a test.

**How it showed.** The end of a regrouped log had rotted. The recovery named the gap, but ended before that log's first change.

**Cause.** The nearest state was looked for among whole objects, and a replay read on past its bookmark.

**Fix.** A gap names the last change that the replay had reached, and a replay stops at its bookmark.

**Test.** `saver.TestDamageAtTheEndOfALogCostsOnlyThat`.

**Cost.** None.
