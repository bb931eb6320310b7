# For a second after a change of leader, status could say "Healthy" too early

Status: fixed

**How it showed.** On a busy machine, `status.TestHealthyOnlyOnceARestartedNodeIsLevel` was told "Healthy", and then that six replicas
were still catching up. Another node had stalled just as the first returned, so that leaders changed. The simulator shows the same.

**Cause.** Only a leader said who was behind. A new one knows nothing of a follower until that answers, and took it for level for up
to a second. Otherwise every creation, and every handover by the balancer, would make a sound cluster "at risk" for a moment.

**Fix.** A follower that has not answered its leader is behind. A node that is asked for its report waits up to half a second for such
answers (`survey/detail.go`), so that a sound cluster stays healthy. A replica that is being brought level also says so itself.

**Test.** `sim.TestAReplicaThatHasBeenOfferedNothingIsNotTakenForLevel`, `TestAReplicaThatIsCatchingUpIsNotTakenForLevelByANewLeader`,
`account.TestAReplicaThatIsCatchingUpSaysSoItself` and `survey.TestAReportWaitsAMomentForTheFollowersOfANewLeader`.

**Cost.** While leaders change, status takes up to half a second longer. A follower that is slower than that is reported as catching up.

**Found by.** The test suite, on a busy machine.
