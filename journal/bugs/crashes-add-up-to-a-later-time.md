# Each crash in a row put a node's time another 10 s ahead

Status: fixed

**Found by.** A tester of the fix for a crash that forgets the time.

**How it showed.** One node's clock was 3 s behind at one start, and right from then on. The node was killed and started ten times in five seconds. A revocation's cut-off then lay 94 s ahead,
and the database refused new tokens from `flotilla token --db` for that long. A node that crashed every few seconds for an hour would have made that hours.

**Cause.** [A node that has crashed adds 10 s](crash-forgets-the-time.md) if its clock is behind its record. It recorded that sum as it started, so a right clock was behind the record at the next crash too.

**Fix.** A time that is 10 s or more ahead of the node's clock stands still, so it is recorded as one that no crash can have cut short (`members/time.go`).

**Test.** `members.TestCrashesDoNotAddUpToALaterTime`.

**Cost.** None. After several such crashes a cut-off may still lie up to 20 s ahead.
