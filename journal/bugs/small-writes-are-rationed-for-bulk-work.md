# Small writes are rationed for what bulk work has done

Status: fixed

**Found by.** A tester of the fix for [bulk writes that crowd out small ones](bulk-writes-crowd-out-small-ones.md).

**How it showed.** Beside 150 databases that rewrote 5 MB again and again, a neighbour had 15 to 35 of about 500 single rows refused, over 4 to 8 s.

**Cause.** A node whose disk is behind takes a share of each database's writes, by their number, and at least one a second. So it refused the frequent small
writes, which freed nothing, and none of the rare large ones.

**Fix.** While bulk work changes over eight times the bytes of all other writes on a node, a database that has done none for 10 s is not rationed
(`database/ready.go`). In two runs the neighbour then had 9 and 11 refused, all in the 2 s in which [the log was full](bulk-work-that-begins-at-once.md).

**Test.** `database.TestSmallWritesAreNotRationedForWhatBulkWorkHasDone`.

**Cost.** None was seen. Bulk work that another node leads does not count.
