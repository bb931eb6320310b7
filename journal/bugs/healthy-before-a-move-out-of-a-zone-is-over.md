# Status said "Healthy" before a move out of a zone was over

Status: fixed

**Found by.** CI.

**How it showed.** `status.TestAZoneWhoseLossWouldStopDatabasesIsNotHealthy` adds zones until status says "Healthy", and then kills the first zone. In 3 runs of 18 on a busy machine, the directory stayed without a majority.

**Cause.** Status judged a joint configuration by its new voters alone, though an election needs a majority of the old ones too. It also took the leader's word, while a follower that has not heard that the move is over
still asks the old voters. And the sums that a node keeps did not tell a swap from four plain voters.

**Fix.** A database outlasts a zone only if each of its voters says so of the configuration that it knows, by the engine's own `Config.Quorum`. In the nodes' tallies, a voter that differs from its leader on this
does not confirm it, so that such a database is judged by all its replicas.

**Test.** `account.TestVotersThatNeedOneZone`, `account.TestAMoveOutOfAZoneCountsOnceEveryVoterKnowsOfIt`, `account.TestSumsTellASwapFromFourVoters`. The test that showed it is unchanged, and passed 120 runs of 120.
