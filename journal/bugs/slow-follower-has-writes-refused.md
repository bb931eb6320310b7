# One follower behind a slow link had its database's writes refused

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** A follower received 2 MB a second, and a client wrote more. About half of the writes got `NOT_APPLIED`, truly, beside a sound majority.

**Cause.** A leader [holds writes back so that a copy can gain on them](hang6-rebuild-outrun-by-writes.md). A follower that is slower than the writes falls behind again as soon as it is level, so that never ended.

**Fix.** The leader compares what was written with what the follower was sent (`catchup/retention.go`). A voter that was sent less is left behind, as a dead one is, and status names it.
One that is fast enough to stay level is still waited for, once.

[A learner is always waited for](slow-learner-has-writes-refused.md).

**Test.** `sim.TestASlowVoterCostsNoWrites`. On real nodes none of 2,766 writes was refused.

**Cost.** Such a database has its latest writes on two disks for as long as the load lasts, and the slow link stays busy with copies that do not catch up.
