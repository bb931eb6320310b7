# One follower behind a slow link stopped all writes after a large one

Status: fixed

**How it showed.** The link to one follower carried 16 Mbit/s, and the database had an `UPDATE` of 40 MB every 10 s. After the third, every
write was refused for 40 s, also those of one row, though two replicas were sound. 31ebb87 refused none.

**Cause.** The [fix for a database that outruns its copy](hang6-rebuild-outrun-by-writes.md) let one write overdraw the follower's credit by any
amount, and took no other until the follower had pulled twice that.

**Fix.** A write overdraws the credit by one chunk, 512 KiB, at most. The rest is a debt that holds up only writes of more than a chunk, and is paid
from the credit that small ones leave (`catchup/retention.go`). A write's size is known only once it has run, so a large one is undone then.

**Test.** `sim.TestALargeWriteHoldsUpNoSmallOnesWhileAFollowerIsOutrun`, `database.TestALargeWriteThatIsNotAdmittedIsUndone`.

**Cost.** A large write that is refused has run in vain. Large writes still wait for the slowest replica, and small ones together get at most half
of what its link carries.

**Found by.** A tester of the core.
