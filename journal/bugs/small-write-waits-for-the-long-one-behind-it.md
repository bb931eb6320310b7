# A small write waited for the long one behind it

Status: fixed

**Found by.** The tester of large writes and reads, from the code.

**How it showed.** Only in the test below. A write of one row got no answer for as long as the next call of its turn ran. With staging, that could be minutes.

**Cause.** A turn commits once, after its last call.

**Fix.** A call that follows other writes in its turn is undone after a second, or once it spills to the disk. They commit, and it runs again (`database/longwrite.go`).
A call that continues an interactive transaction cannot run again, and still holds them back.

**Test.** `database.TestALongWriteDoesNotHoldBackTheEarlierOnesOfItsTurn`.

**Cost.** Up to a second of such a call's work is done twice.
