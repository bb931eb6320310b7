# The consumers took silent or stale nodes for no change

Status: fixed

**Found by.** The testers of the feed, of cells and of the operator's tools. Their cases were `consumers-miss-commits-and-report-no-lag`, `once-keeps-a-deleted-database`, `list-fails-beyond-155000-replicas`, `complete-list-lacks-databases-during-a-rescue` and `mirror-misses-a-rolled-back-cluster`.

**How it showed.** Commits did not arrive while the lag was 0, and `--once` exited 0 with databases missing, deleted or out of date.

**Cause.** A cell counted as heard if one node answered. A node's answer had to fit in 16 MiB. One stale replica could vouch for a version, a database that no node held was not listed, and disks that go back elect the same terms again.

**Fix.** A node is asked through its mates, in pages. Two silent nodes make a cell silent, which is lag, has the next address asked, and fails `--once`. In a complete list a version needs a majority of replicas, and the names are checked against the directory. A version has its leader's boot. A page that says `off` counts only if its node knows the setting that the version was listed under, which a tester had only suspected.

**Test.** `feeds.TestTheListOfAllReplicasComesInPages`, `TestADatabaseThatOnlyOneNodeListsMayBeDeleted`, `TestACellIsSilentOnceAMajorityOfReplicasMayBe`, `TestAVersionIsAnotherOnceItsLeaderHasRestarted`, `TestACompleteListHasADatabaseThatNoNodeHolds`, `consumers.TestTheConsumersSkipNothingInSilence`.

**Cost.** A complete list reads the directory. After the upgrade, a consumer reads each feed once.
