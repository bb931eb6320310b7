# A replica that its group had replaced was shown as a follower

Status: fixed

**Found by.** A tester of the fixes for clean stops saw a fault test fail once; a developer found this from its log.

**How it showed.** A node ran for a moment without its volume, and its groups built new replicas there. Then the volume came back. `flotilla db show` and
`GET /v1/databases/NAME` listed a leader and two followers for 98 of 200 databases that had two working voters, until each was rebuilt.
`faults.TestAVolumeComesBackHalfWayThroughARebuild` believes that, and kills another node. Once, on overloaded CPUs, a database then had no majority. Its log fits this cause, but does not prove it.

**Cause.** A replica's role went by its node's name. The group's voter on that node was the replica on the other disk.

**Fix.** A replica is a follower only if it is itself a voter, by the group's word and by its own (`tenants/describe.go`). Otherwise it is a learner. The same steps then showed no such database.

A replica on a restored copy of a volume has the same id, and a tester saw it pass for 0.13 s after a start. So a replica is shown as unreachable until its node is admitted.

**Test.** `simulation.TestOnlyAReplicaThatVotesIsDescribedAsAFollower`, `simulation.TestAReplicaIsNoFollowerUntilItsDiskIsAdmitted`.

**Cost.** None known.
