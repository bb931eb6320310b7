# A rescue that lets a restored node go on can undo a revocation

Status: open

**Found by.** A tester of the fixes of the control plane.

**How it showed.** Of three nodes one was away while a database's tokens were revoked. The second was then lost, and the third restored from a copy that
was older than the revocation. It waited for the lost disk. `db rescue --all --lost` said "Rescued 0 of 1 database", and the revoked token wrote again.
With the third emptied instead, the rescue revoked all tokens, as it should.

**Cause.** Giving up the disk ends the wait, and the old replicas and the stale ones are then a majority. Their groups lose writes as in a rescue, but none
is rescued: the directory is not doubted, and no cut-off is raised. On five nodes, where the directory had kept the revocation, the token stayed refused.

**What was considered.** Neither of two remedies has been built. Revoking once the wait has ended leaves a moment in which the token works, and nothing to go
by if the rescue is cut short then. Setting all but the best replica of each such group aside first would make it a real rescue. But under `--strict-start`,
where every node may wait for one dead machine with nothing restored, it would take a sound replica from most databases, and disk space with it.

**Test.** `security.TestARescueThatEndsAWaitKeepsRevocations`, which is expected to fail.
