# One follower behind a slow link has its database's writes refused

Status: open

**Found by.** The tester of known issues.

**How it showed.** A follower received 2 MB a second, and a client wrote more. About half of the writes got `NOT_APPLIED`, truly, beside a sound majority.

**Cause.** A leader holds writes back so that a copy can gain on them. Otherwise the database would stay on two replicas for as long as the load lasts.

**What is left to try.** Move that replica to a node with a sound link, or hold writes back only for a bounded time.

**Test.** `sim.TestASlowReplicaCostsNoWrites`.
