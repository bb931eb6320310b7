# A restart with a slow clock ended the cluster's backup

Status: fixed

**How it showed.** A node restarted with its clock 30 s behind. The backup went to `conflict`, and no node saved anything more.

**Cause.** A pack under the node's own name counted as a clone's if its time was later than the node's start.

**Fix.** It must also be one that neither the node's spool nor its first listing had. A slow clock still misleads it if the spool is lost and an upload of the old process lands after that listing.

**Test.** `saver.TestANodeThatRestartsWithASlowClockIsNotItsOwnClone`.

**Cost.** A clone's pack from the moment between a start and that listing goes unnoticed until its next.

**Found by.** The tester of contracts.
