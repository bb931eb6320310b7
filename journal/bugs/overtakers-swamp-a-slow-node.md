# On a slow node, every read overtakes

Status: fixed

**Found by.** A tester of the fix for [slow disks](hang5-slow-disk-stops-all-writes.md).

**How it showed.** At month end on slow disks, a node that had just been handed some leaders had up to 66 readers open, for reads of one row.
Its rounds fell from 400 a second to 100, its peers found it silent, and there were hundreds of elections.

**Cause.** Reads [overtake](promise1-reads-wait-for-a-statement.md) a turn that has lasted 100 ms. On a node that is short of disk or CPU
all turns do. Each such read takes a connection, a thread, and a pass over the database's deltas, of which a slow disk leaves most. The cold
leaders cost CPU too, and we have not divided the silence between the two.

**Fix.** While eight turns are slow at once, or the node refuses calls for want of CPU or disk, a turn must have lasted 3 s
(`database/overtake.go`). The second condition alone came too late: with it, a node still had 132 readers, and fell silent.

**Test.** `database.TestReadsArePatientWithATurnWhileTheWholeNodeIsSlow`.

**Cost.** On such a node, also if the eight are long statements, and for 30 s after its disk has caught up, a read waits up to 3.25 s behind a long statement, instead of 0.35.
