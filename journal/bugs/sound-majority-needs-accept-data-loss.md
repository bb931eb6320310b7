# With two sound replicas running, only a rescue ended an outage

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** Among three, C was down for 14 s, and B then lost its disk. All ran again, `node confirm` was refused at A, and nothing was served. `db rescue --accept-data-loss` then rescued nothing, and all rows were there.

**Cause.** A's only keeper was B's old disk, and only a rescue gave a keeper up.

**Fix.** `node confirm` does so too, if that keeper's node runs on another disk, every node answers, and every group has a sound majority without it.

**Test.** `elastic.TestAMajorityGoesOnOnceItsOnlyKeeperIsGivenUp`.

**Cost.** If the old disk does return, it sets its replicas aside.
