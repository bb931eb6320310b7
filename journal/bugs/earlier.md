# Bugs

Every bug that could lose data, give a wrong answer or hang, found after its code first landed and mended by 31ebb87.
Later ones have [a file each](README.md).

| Bug | How it was found | Regression test |
|---|---|---|
| Clients that timed out while queued for `BEGIN` were each still given the lock for 5 s, so those behind them timed out too, and a hot database stalled for 15 to 20 s after a failover | The load of `TestKillAndPause` nearly stopped | `TestATransactionThatWaitedThroughATimeoutGetsLessTimeToShowLife` |
| A database created within milliseconds of a node's restart, in a cell with no spare node, got two replicas; the next death left it without a majority | The migration test killed another node just then, in 3 of 6 runs | `TestAMigrationRunsExactlyOnceThroughDeaths` |
| With one node of three away, a new database was founded on two. Losing either disk before the third joined left it without a majority for good | `TestForgetfulNodeDoesNotVote` | The same; creation now needs three nodes |
| On a full disk, a statement that needed a temporary file failed with `SQLITE_IOERR` rather than `NOT_APPLIED`, so clients would not retry it | `TestFullDisk` | `TestNoRoomForTemporaryFilesRefusesTheWholeCall` |
| A transfer of leadership that Raft gave up was never cleared while the group was also changing members: no more writes or repairs | simulator | `sim.TestFailedTransferIsForgotten` |
| A new leader sent its file only once its term had committed, which needed the follower that was waiting for the file: the group hung with two of three replicas up | simulator, 1.5% of seeds | `sim.TestNewLeaderSendsItsFileToTheFollowerItNeeds` |
| A leader with a full disk kept leading, and refused writes that the others had room for | simulator | `sim.TestFullLeaderHandsOver` |
| A sleeping group never replaced a wiped member if it had no quorum at the moment it heard of it | simulator | `sim.TestQuietGroupIsRepairedOnceItsQuorumReturns` |
| A read in flight when the group shrank to one voter was never confirmed, and held back every later reply | simulator | `sim.TestReadOutlivesTheVoterItWaitedFor` |
| After a restart, a half-committed large write of a group without a quorum pinned the log, until the node refused writes for all groups | simulator | `sim.TestUnfinishedUnitDoesNotHoldTheLog` |
| The janitor destroyed by group, so a slow verdict on a removed replica could destroy its healthy successor on the same node | reading, while modelling the janitor | `sim.TestLateDestroySparesTheNewReplica` |
| A rolled-back node answered for groups of which it was the only voter before its witnesses could object: acknowledged writes vanished | simulator | `sim.TestRolledBackSoleVoterWaitsForWitnesses` |
| With four voters, as during a move, a leader cut off from two kept the third from voting, so nobody led | simulator | `sim.TestStrandedLeaderReleasesItsFollower` |
| With two-block segments an idle log wrote for ever: each trailer called for a trim, and each trim for a trailer | simulator | `raftlog.TestIdleLogFallsSilent` |
| A follower believed for ever in a leader that had been removed from a healthy node, and refused the vote that the group needed | simulator | `sim.TestFollowerOfARemovedLeaderVotes` |
| On a disk with no free block, a database whose last writes could not be flushed served no reads, because a tenure waited for the flush | `TestSoak`, seed 302 | `TestModel` in `pages` opens heads after failed flushes; `TestFullDiskServesIdleDatabases` |
| With the system's SQLite 3.40, one read-only query (chained views, a long JSON path or FTS5 query) overflowed the stack and ended the process | Attacking the sandbox by hand | `database.TestEndlessNestingFailsAlone` |
| A replica that missed its removal, because the leader crashed or handed over just then, kept its file for ever, so a drain might never end | Stray files after moves across crashes | `TestMovesSurviveCrashes`, `TestCreatesAndDeletesAcrossCrashes` |
| Nodes that balanced from the same figures could move replicas back and forth for hundreds of rounds | The lockstep model of placement | `TestJoinAndDrain` |
| A delayed "I have no such replica" from a learner removed it after it had become a voter, leaving two | simulator | `sim.TestOvertakenFrameRemovesNoVoter` |
| A file transfer that took longer than the leader's log lasts started again for ever | simulator | `sim.TestFileTransferOutlastsTheLog` |
| A leader deposed earlier in the round forwarded a read to its successor, which dropped the whole frame as malformed | simulator | `sim.TestDeposedLeaderForwardsNothing` |
| A clean stop left a file behind its log if a job on it had failed in the last second | simulator | `sim.TestCleanStopRetriesAFailedCheckpoint` |
| A quiet leader's last sync had no witness until the next ping, so a rollback within 200 ms of a write went unnoticed | simulator | `sim.TestLeadersLastSyncIsWitnessed` |
| A reader that finished an interrupted rename could be the only one to see a sync fail, and the node carried on | simulator | `pages.TestReaderNeverSyncs` |
| A new group whose first leader was wiped before its election stayed unrepaired for a minute | simulator | `sim.TestGroupThatLosesItsFounderIsRepairedAtOnce` |
| A removed replica was told to destroy itself before its removal was durable on the leader, which after a power loss needed its vote | simulator | `sim.TestReplicaIsEvictedOnlyOnceItsRemovalIsDurable` |
| A follower whose log was full of uncommitted entries dropped the new leader's first entry, the only thing that could commit them | simulator | `sim.TestNewLeaderCommitsThroughFullLogs` |
| Groups without a quorum rewrote their entries for ever, each ageing the others | simulator | `sim.TestStuckGroupsDoNotChaseEachOther` |
| The shorter timeout was not enough: after two clients vanished inside transactions, the queue stayed older than its clients' patience, and the database took no writes for good | `test/independent`, `clients-vanish` | `database.TestLiveWritersPassBeginsWhoseClientsHaveLeft` |
| After a rush, clients' idle connections filled the door's slots, and the node accepted nobody for two minutes | audits that hung on [separate machines](../measurements/separate-machines.md) | `fastpath.TestIdleConnectionsMakeRoomForNewOnes` |
| A removed replica that alone remembered the commit of its removal would neither campaign nor vote for a shorter log, and the group hung | simulator, once in 100,000 seeds | `sim.TestRemovedReplicaTellsOfTheCommit` |
| A keyed write that changed no byte recorded no key, so its repeat ran again and could overwrite a later write | The independent check | `database.TestAWriteThatChangesNothingRecordsItsKey`, `independent.TestKeys` |
| The stored results of keyed calls were exempt from the size limit, so one tenant could fill three disks | The independent check | `database.TestKeysDoNotEscapeTheSizeLimit` |
| An acknowledged drain never took effect if the node that committed it died before it told anyone: no one else read the root | The independent check | `independent.TestPromises` with `-faults drain-self-and-restart` |
| Stored SQL and queued requests were bounded for each WebSocket and not for the node, so one read-only token could exhaust its memory | [The break-in](../measurements/break-in.md) | `api.TestSocketsShareABudgetForStoredSQL`, `api.TestQueuedRequestsWaitForTheBudget` |
| Closing a cursor gave its memory back to the budget while its fetched rows still waited for a client that did not read | Reading the code after the break-in | `api.TestAClosedCursorCountsUntilItsRowsAreRead` |
| A revoked token could reserve its database's whole share of memory with bodies that it never sent, so rightful large calls failed | The break-in | `api.TestARevokedTokenReservesNothing` |
| `flotilla sql` printed a tenant's error text raw, so a trigger could steer the operator's terminal | The break-in | `main.TestATenantsErrorCannotSteerTheTerminal` |
| A leader whose disk hung while it had nothing to write kept leading, although its only reachable follower needed entries from that disk | simulator, once in 200,000 seeds | `sim.TestLeaderThatCannotReadItsLogIsReplaced` |
| If one heartbeat's answer was lost, a sleeping leader never heard that a follower's file was damaged | simulator, once in 200,000 seeds | `sim.TestDamageIsReportedUntilItIsHeard` |
| If a group began its next move just after it had removed a replica, that move's hint erased the removed node without telling it. The node kept the replica, and its drain never ended | `TestCellsSplitAndMerge`, on too few CPUs and with slow syncs | `hints.TestAnyHintTellsTheNodeThatItDrops`. A draining node now also sweeps its replicas |
| A leader that did not know that a destroyed voter had been removed lacked a quorum, and refused its vote to the follower that knew | simulator, once in 230,000 seeds | `sim.TestStrandedLeaderGivesWay` |
| With two of its three disks wiped, a database was missing from `flotilla status`, which said that nothing was at risk: a node that was up counted as holding its replica | The second independent check | `TestRescue`, `independent.TestTwoDisksLost` |
| Leaders stayed uneven for good when the node with too many shared no group that it led with the one that had too few | `TestADeadNodeIsReplaced`, once; the cause was inferred from its figures | `placement.TestLeadersReachAShortNodeThroughOthers` |
| A leader whose disk had stalled answered each pre-vote with a heartbeat, which ended the campaign. A sleeping database took no write for 29 s | the benchmark's `stall-disk` | `sim.TestQuietGroupLeavesAStalledLeaderThatIsQuickToAnswer` |
| A leader whose log could not be freed refused writes for good, although the other replicas could have taken them | `sim.TestStuckGroupsDoNotChaseEachOther`, once a tenure needed no flush | `sim.TestLeaderWhoseLogStaysFullHandsOver` |
| An imported file of 8 KB with two forged key ids made its leader allocate 150 MB for the index of keys | review | `database.TestForgedKeyIDsCostNoMemory` |
| A node that was stopping and could not hand a group over took its calls until it closed, so the last of them ended unknown | reading | `route.TestALeaderThatCouldNotHandOverTakesNoCallOnceDrained` |
| A follower whose log was full of one unfinished unit said that it was jammed, so its leader withheld the rest, which alone could free it. The node took no entries for any database again | simulator, seed 227917 | `sim.TestFollowerWhoseLogIsFullOfOneUnitGetsTheRest` |
| A damaged replica was never replaced if its node's log turned over while each copy came | simulator, seed 18800 | `sim.TestDamagedReplicaIsReplacedWhileItsLogTurnsOver` |
| A follower went on vouching for a leader that had removed itself, since its question had no address, and the other voter could not be elected | simulator, seed 43789 | `sim.TestFollowerStopsVouchingForARemovedLeader` |
| A new database whose founder campaigned once and then vanished had no leader for a minute, even with calls waiting | simulator, seed 45246 | `sim.TestRequestEndsTheGraceOfAFounderThatCampaignedAndVanished` |
| A replica that missed its database's deletion kept an unfinished unit that filled its node's log, and had no reason to ask | simulator, seed 285470 | `sim.TestReplicaThatHoldsAFullLogAsksWhetherItsGroupExists` |
| An import whose client hung up could leave a replica, named like a live one, for ten seconds or until after a clean stop: the order to destroy it overtook its founding | The independent check, at full load | `TestAbandonedImports` in `test/independent` |
| A leader cut off from both followers, but not from other nodes, refused calls as if that were final. Routers kept sending them there, and the majority took no write until the cut healed. The cut-off node itself knew no relay | The independent check, at full load | `TestLeaderCutFromItsFollowers` in `test/independent`, `route.TestCallsLeaveALeaderThatHasLostItsMajority`, `database.TestRefusalsOfTheHost` |
| A name that was deleted and created again while its first creation still applied migrations got them out of order: they were addressed by name, and now go by group | The independent check, at full load | `TestRecreatedWhileMigrating` in `test/independent` |
| With one voter down, another alone knew that a removal had committed, but had too short a log to win. The third still counted on the removed replica, so the group had no leader | `make soak`, seed 1799092562005571 | `sim.TestLosingCandidateTellsOfTheCommit` |
| Leaders stayed uneven when the node with too few shared only groups of about a call a second, and had a dozen more calls than its peers: too few to shed, and enough to refuse it more | `TestCellsSplitAndMerge`, once; the cause was inferred from its figures | `placement.TestATrifleOfLoadDoesNotKeepLeadersUneven` |
| A power loss while a retired identity was being set aside could take its old files, because `retired/` was not synced before they were moved there | Cutting the power at each step, on the simulated disk | `datadir.TestRetiringSurvivesPowerLossAtAnyStep` |
| Thousands of administrative calls at once kept the rounds from the CPU, so nodes took each other for down and most writes failed | audits on [separate machines](../measurements/separate-machines.md) | `api.TestACrowdOfAuditorsTakesTurns` |
| A node made its data directory before the code that makes it durably could, so the directory's own name was never synced. A file system that promises no more than POSIX could lose it all in a power loss | Reading the code | `TestNewDataDirectoryIsSyncedIntoItsParent` in `test/cli` |
| If a node died while it created a database, the others kept files named like live replicas for ten seconds, or for good if they were stopped. A first file now gets its name only once the database is published | The independent check | `TestACreatorThatDiesLeavesNoFileNamedLikeAReplica`; the simulator checks every naming |
| A removed replica was destroyed while only its leader knew that the removal had committed. If the leader failed then, the other two waited for a third vote of four until it returned. A voter is now demoted first | simulator, 9 in 5,000 seeds that end just after a move | `sim.TestReplicaStaysUntilAMajorityKnowsThatItIsNotNeeded`, `sim.TestStrandedLeaderReleasesItsLearner` |
| A leader with a full disk kept a group, and refused its writes, if the only voter that it reached was due to leave | simulator, once in 15,000 such seeds | `sim.TestFullLeaderHandsOverToAVoterThatIsToLeave` |
| A VACUUM held six copies of its database, and took a node past its memory | the benchmark's `vacuum` | `sqlite.TestVacuumHoldsNoCopyOfTheDatabase`, `pages.TestALargeTransactionKeepsOneImageOfEachBlock` |
| If one step of an interactive transaction was lost on its way to a leader that lived on, the rest could commit without it. A call that fails as a whole now hands back a marked baton | The independent check, at full load | `database.TestATransactionDoesNotCommitWithAStepMissing`, `TestStepLostOnItsWay` in `test/independent` |
| A statement that ran for over three seconds was refused, not run again, if its leader changed meanwhile: the time counted as a search for a leader | `elastic.TestLifeOfADatabase` on too few CPUs. Confirmed later: in 5 of 70 such runs the leader changed after 2.6 to 6 s, and the second attempt succeeded | `route.TestLongCallAtADeposedLeaderIsRunAgain` |
| A follower that lacked only an unfinished unit, larger than the file, was sent the file again and again, which ends before that unit. A group that needed that follower took no write | `TestForgetfulNodeDoesNotVote`, once; the cause was inferred from its figures | `sim.TestFollowerThatLacksOnlyAnUnfinishedUnitIsSentTheLog` |
| `PRAGMA defer_foreign_keys`, sent in a call of its own before `BEGIN`, was accepted and forgotten | The independent check, against stock SQLite | `database.TestDeferredForeignKeysLastUntilTheStreamsNextTransactionEnds`, `TestDeferredAheadOfBegin` in `test/independent` |
| **A wrong answer:** a statement cached while `defer_foreign_keys` was on was reused after it went off, by any stream. An INSERT that then failed its foreign key stayed in its transaction. The cache is now bypassed while the flag may be on | The independent check, against stock SQLite | `database.TestStatementCompiledWhileKeysWereDeferredIsNotReused`, and `-run PreparedWhile` in `test/independent` |
| **A wrong answer:** in a trigger, `changes()` missed a statement that changed no row, so "update, or else insert" inserted nothing. Later in the same statement it could give another stream's count | Review of what streams share | `database.TestChangesInATriggerCountsItsOwnStatements`, `TestChangesAfterATriggerIsNotAnotherStreams` |
| **A wrong answer:** a `PRAGMA foreign_keys` or `defer_foreign_keys` that was refused, described or explained could take effect, and expired no statement. Another stream could then get an INSERT that checked no foreign key | The same review | `database.TestASettingThatDoesNotRunHasNoEffect` |
| A cached `EXPLAIN` showed indexes and tables that had been dropped | The same review | `database.TestCachedStatementsFollowTheSchema` |
| `PRAGMA temp.user_version = N` and `temp.application_id` were accepted, seen by other streams, and lost with the connection | The same review | `database.TestNothingCanBeLeftInTheTemporaryDatabase` |
| A group that lost its majority with more unfinished entries than the log holds, or several that did together, blocked the node's other groups | simulator, seeds 25295, 1799103306457530 and 1799100850456384 | `sim.TestUnitLargerThanTheLogDoesNotBlockOtherGroups`, `sim.TestPowerLossAnywhereInASpill` |
| **A wrong answer:** when a long read was stopped to be moved to a reader, FTS4 took that for damage, and `PRAGMA integrity_check` reported a malformed index. A stopped statement now yields no row and commits nothing | Stopping 26 kinds of read at every tick | `sqlite.TestAStoppedStatementGivesNoAnswer` |
| A migration ran with the rights of Flotilla's own SQL, and could empty `_flotilla_migrations` or `_flotilla_keys`. One that names a reserved table is now refused | The independent check | `migrate.TestCheckRefusesWhatCouldChangeAReservedTable` |
| With syncs of 60 ms or more, a candidate started over before its votes could arrive, and a failover took a second | A scenario, run with more seeds | `sim.TestSlowSyncsDoNotStartAnElectionOver` |
| Two survivors whose pre-votes crossed split the vote | The same | `sim.TestPreVotesThatCrossSplitNoVote` |
| A replica that missed its group's deletion kept an unfinished unit, and never asked, unless its log was quite full | The same | `sim.TestReplicaThatHoldsAFullLogAsksWhetherItsGroupExists`, with `-take 13` |
| The follower of two stalled nodes campaigned as fast as it was answered | A log of campaigns, with `--slow-sync 60ms` | `sim.TestFollowerOfTwoStalledNodesDoesNotSpin` |
| **Rows were lost:** `drizzle-kit push` turned foreign keys off on a stream of its own, and its `DROP TABLE` then emptied child tables | Pushing as a new user would | `sqlite.TestDropTableCascadesOnlyIfTheSessionAskedForForeignKeys`, `drizzle-kit.test.js` |
| A schema could be committed that was too deep or large to load. The database then answered nothing, or no long read | Review | `database.TestNoAcceptedSchemaKeepsADatabaseFromOpening` |
| A `SELECT` that had committed on its way, through `pragma_optimize`, had no time limit | Review | `database.TestAStatementThatHasCommittedCanStillBeStopped` |
| **A wrong answer:** short of memory, FTS3 could roll a transaction back and report success, so that the rest of it committed statement by statement | Running statements at every amount of free memory | `sqlite.TestATransactionNeverEndsUnnoticed` |
| **A wrong answer:** an FTS5 `rank` that was rolled back stayed in force for every stream | Review | `database.TestARolledBackRankReachesNoOtherStream` |
| Import refused some of Flotilla's own exports as damaged | Review | `database.TestWhateverSQLMadeCanBeImported` |
| **Data was lost:** a rescue at a cut-off node succeeded beside a live majority, whose replicas were then deleted | Review | `elastic.TestARescueBesideALiveMajority` |
| **Data was lost:** rescuing a shard of the directory had janitors delete healthy databases | Review | `elastic.TestARescuedShardHasForgottenAndMisremembers` |
| `node remove` passed with a whole cell down, and the machines then asked to be emptied | Review | `elastic.TestAWholeCellIsDown` |
| A founder with a new disk waited for founders that had left | Review | `elastic.TestBlankFoundersAreFoundByLaterMembers` |
| A clean stop made a faulty file give up its entries, although the log had room | Review | `files.TestWhenAnUnusableFileLetsGo` |
| A leader that lost its last entry in a crash took it for proof that another's file was sound, and could give up the last copy of its entries | Review | `files.TestEarlierEntryThatCommitsLateSupersedesNothing` |
| **Writes were lost:** the group that a rescue had left behind could have the survivor destroyed, through a member that it had added since | Review | `multiraft.TestGroupThatARescueLeftBehindCannotEndTheSurvivor` |
| Messages for a node's old disk could reach its new one, whose answer would have a voter removed | Review | `peers.TestItemsReachOnlyTheIncarnationThatTheyWereMeantFor` |
| A recovery that was cancelled during an install deleted the replica's new file | Review | `catchup.TestCancellingSparesACopyThatIsBeingInstalled` |
| On a slow network, two survivors split vote after vote | A model of the election | `election.TestThreeReplicasElectALeader` |
| A file that failed again while it was faulty made the engine panic, and its replica stayed out of service | simulator: lasting errors, 41 of 1,500 seeds | `sim.TestEveryReplicasFileFailsForAWhile` |
| **Lost data:** a node that started without its log deleted a database that had just been imported, taking it for an unfinished transfer | simulator: the checks of salvage and proof | `sim.TestFirstFileSurvivesTheLossOfEveryLog` |
| A leader went on taking two broken followers for absent after their nodes had restarted, so the group took no write | simulator: panics | `sim.TestEveryReplicaPanicsOnTheLoop` |
| A leader proposed to remove a broken voter while another voter's disk was gone. After a restart the first helped to commit its own removal, and the group had no majority for good | simulator: panics, and disks that come back | `sim.TestBrokenVoterIsNotRemovedJustAsAnotherIsLost` |
| If the one message that told of a leader's panic was lost, its followers believed in it for ever | simulator: one of 45,000 fresh seeds | `sim.TestFollowersOfABrokenLeaderAreToldAgain` |
| A learner that had panicked was offered its file for ever, and never replaced | simulator: panics | `sim.TestBrokenLearnerIsReplaced` |
| A leader on an older build dropped the frames that it could not read but heard the pings, so its followers kept it and the group took no write | simulator: mixed builds | `sim.TestLeaderThatCannotReadItsPeersIsReplaced` |
| One stray directory in `db/` that could not be listed or moved kept the whole node from starting | simulator: lasting errors | `sim.TestNodeStartsBesideAFileThatItCannotClearAway` |
| So did an error in naming a file that had been taken back from `set-aside/` | simulator: one of 75,000 fresh seeds | `sim.TestNodeStartsBesideAFileThatItCannotNameAgain` |
| After a rescue, `db verify` could compare a hash that a node remembered from the former history at the same index, and report a difference | simulator: rescue | `sim.TestHashesFromBeforeARescueAreNotCompared` |
| A second process with a running node's name took its links and its address. Two minutes after it was killed, peers still could not call the real node | Review | `elastic.TestASecondNodeOfTheSameName`, `TestAReplacedMachineStartsAgain` |
| A database was deleted while its nodes ran without their volumes, and its name used again. When they returned, a node with a cached route served the old one | Review | `elastic.TestADatabaseReturnsAfterItsNameHasPassedOn` |
| `set-aside purge --all` deleted the only copies of databases that were still listed, and `node remove` took a node's set-aside copies out of sight | Review | `elastic.TestTheLastCopiesAreNotPurgedOrRemovedByTheWay` |
| A rescue from a stale directory overruled 24 of 40 databases' majorities, on nodes that were only down and that nobody had named as lost | Review | `elastic.TestAStaleDirectoryHidesAMajority` |
| A majority that was named as lost could have the survivor destroyed, by committing its replacement | Review; not seen on real processes | `proof.TestByConfig` |
| **Lost data:** a log from a backup was replayed over newer files | Review | `sim.TestAllNodesStartWithOldLogs` |
| Files from a backup were recorded as damaged, so the real ones were never used again | Review | `sim.TestAllNodesStartWithOldFiles` |
| **Lost data:** a log that was set aside was deleted once an older log, or a hand, had taken its files | Review | `datadir.TestAnOldLogDoesNotTakeFilesFromANewerOne`, `TestFilesMovedBackByHandLeaveTheirLog` |
| A log that was put back beside a new one was taken for damage, and a node started on another node's log | Review | `sim.TestLogIsPutBackBesideANewOne`, `TestNodeStartsWithAnothersLog` |
| **Lost data:** followers with unusable files gave up entries that their leader had not synced, or that only it had | Review | `sim.TestFollowersKeepWhatTheirLeaderHasNotSynced`, `TestTwoUnusableFilesDoNotBothLetGo` |
| `salvage --choose` called a stale copy the newest, beside a newer file whose log was missing | Review | `salvage.TestChooseWarnsOfANewerFileWithoutALog` |
| Just after a rescue of the directory, a database that it had forgotten could be created again, empty, while the real one was in use | Review | `elastic.TestAForgottenNameIsNotGivenAway` |
| **Lost data:** a held migration ran on salvaged files, or after its hold or withdrawal if it was queued | An outside check | `cli.TestSalvageAsDocumented`, `TestLateMigrationsAndTheirCommands` |
| A late import, hold, rescue, skip, resume or revocation acted on what had come since | The same, and review | `cli.TestLateRequestsSlowWritesAndCutAnswers`, `TestLateMigrationsAndTheirCommands` |
| After a call that committed an empty transaction and then wrote, a repeated `COMMIT` said to start over | An outside check | `database.TestWhatFollowsAnEmptyCommitIsNeverSaidToBeLost` |
| Rows that a trigger wrote before `RAISE(FAIL)` were committed without a word | The same | `database.TestAnErrorSaysIfItsStatementCommittedAnything` |
| A dry run passed a migration that a deferred foreign key would fail | Review | `cli.TestRebuildingATableDoesNotCascade` |
| `salvage --choose` brought back deleted databases, even under a name that had passed on | An outside check | `cli.TestSalvageBringsNoDeletedDatabaseBack` |
| An interrupted salvage could not be repeated, and its part was imported as the whole, without holds | The same | `salvage.TestAnInterruptedRunCanBeRepeated`, `cli.TestAnUnfinishedSalvageIsNotImported` |
| The shell and the console committed a transaction of which a statement had never arrived | The same | `cli.TestNoPartOfATransactionIsCommitted` |
| A late rescue, removal, drain or size limit took effect at any later time | The same | `cli.TestLateRescuesRemovalsAndLimitsExpire` |
