# A time limit that a call had spent waiting was recorded under its key

Status: fixed

**How it showed.** A keyed call of a few milliseconds' work waited for a slow disk until its time was up, and got `SQLITE_INTERRUPT`. Each
retry got that again, also once the disk was quick. A busy processor or a pause of the process can do the same.

**Cause.** The limit counts the time that passes, and every error of a statement is final under a key. It is
[wrong6](wrong6-shortage-called-the-statements-error.md) with time in the place of memory.

**Fix.** A keyed call that reaches the limit after working for under three quarters of it is undone whole, and gets `NOT_APPLIED`.
Without a key nothing is recorded, and the error is as before.

**Test.** `database.TestATimeLimitThatWasSpentWaitingIsNotRecordedUnderTheKey`.

**Cost.** One system call for each keyed call. A keyed call that could never finish is refused, and so retried, for as long as its node is
busy. One that needs between 22 and 30 s of the processor can still be recorded as too long. Only Linux tells work from waiting.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
