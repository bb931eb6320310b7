# A database without a majority was described as having a leader

Status: fixed

**Found by.** A tester of the operator's tools, and traced by a tester of the fixes to them.

**How it showed.** Both followers of an idle database were killed. It refused every call, and status called it unavailable, but `flotilla db describe` went on naming
a leader, beside two replicas that were unreachable.

**Cause.** A leader that sleeps does not resign, and the description took its word.

**Fix.** A leader is named only if most voters answer, or it shows that it has a majority (`tenants/describe.go`). Otherwise it is listed as a follower.

**Test.** `simulation.TestADatabaseWithoutAMajorityIsDescribedWithoutALeader`.

**Cost.** Describing such a database asks its replicas twice, and can take 2 s more in between.
