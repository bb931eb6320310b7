# The simulator

The engine is tested as a whole cluster in one goroutine, from a seed, against faults that it was not designed around.
Every answer is checked against one history, every vote against the disk, and every acknowledged write against salvage.
Planted bugs show that each check can tell.

**Problem.** The engine's worst bugs need three or four unlucky things at once, and a test on real processes can
neither aim at them nor repeat them. `internal/sim` runs the production engine, log and page store as a whole
cluster in one goroutine, from a seed.

    go test ./internal/sim                                  # 2,000 seeds, scenarios, planted bugs
    go test ./internal/sim -run 'Seeds$' -v -timeout 0 -seeds 100000
    go test ./internal/sim -v -run Trace -replay 1234       # every frame and disk call, then each node's state
    go test ./internal/sim -run FullDisks -takes 500        # a scenario with more seeds; -take 377 traces one

## Choices

- **A tree of versions instead of a history checker.** Each write stamps the file, and was made on a stamped file.
  One order, nothing lost, no refused write applied and linearizable reads all become checks on one path through
  that tree, made at the moment of each answer.
- **Self-repair is a failure.** The engine rebuilds damaged files and retires forgetful nodes, which would hide
  most bugs in recovery. So either, without a fault that explains it, fails the run. The planted skipped sync and early
  reclamation are both caught this way, on the first seed.
- **Each seed leaves out many kinds of fault**, and some strike only at delicate moments: a write in flight, an
  election won, a file renamed, a change of members. Adding those, "read without quorum" still took 1,649 seeds to
  catch; adding a leader that wakes from a pause before any news, and cuts that only the others notice, 384.
- **The world runs on inside a job's write or sync**, by recursion. That overlaps the loop, readers and other jobs with
  disk work without a goroutine, and would deadlock if any of them waited for a lock held over I/O.
- **Scenarios, not seeds, are the regression tests.** A seed stops finding its bug at the next change to the engine.
  Each scenario in `regression_test.go` was seen to fail with its fix taken out.

## 100,000 seeds

Seeds 1 to 100,000 ran clean at the commit "multiraft: a removed replica tells of the commit; sim: slow disks" (f16e9a2):
531 simulated hours in 11.5 minutes on 6 cores. That is not the end of the bugs. The 100,000 before had found two hangs, and the
next 128,000 found three more, since fixed. See `bugs.md`: nearly all that the simulator found were hangs.

| | times | seeds |
|---|---|---|
| write acknowledged | 10,343,092 | 95,987 |
| read acknowledged | 5,364,812 | 95,578 |
| write not applied | 73,555 | 11,864 |
| write unknown | 44,838 | 9,459 |
| unknown write had applied | 33,713 | 7,329 |
| write in several pieces | 702,876 | 32,844 |
| write refused: disk full | 61,530 | 5,933 |
| kill | 94,573 | 32,861 |
| power loss | 93,877 | 32,882 |
| power loss of all nodes | 93,546 | 33,151 |
| power loss at an acknowledgement | 46,443 | 26,252 |
| crash at a disk call | 34,627 | 20,212 |
| start cut short | 21,984 | 8,194 |
| stopped by a failed sync | 45,809 | 23,837 |
| pause | 94,536 | 32,885 |
| stalled disk | 94,314 | 32,849 |
| node cut off | 94,414 | 32,789 |
| partial cut | 115,554 | 36,403 |
| one-way cut | 94,256 | 32,934 |
| frame lost | 1,738,931 | 29,836 |
| frame repeated | 1,986,589 | 29,757 |
| frame overtaken | 1,638,925 | 29,737 |
| wipe | 24,219 | 14,570 |
| disk rolled back | 19,958 | 14,006 |
| damaged log noticed | 10,340 | 8,461 |
| damaged file noticed | 25,662 | 16,439 |
| checkpoint | 2,293,600 | 95,523 |
| log segment recycled | 8,358,974 | 85,323 |
| file renamed | 833,221 | 90,034 |
| election won | 988,835 | 98,184 |
| group has a learner | 212,998 | 45,834 |
| database deleted | 49,950 | 25,659 |
| progress with a node left sick | 53,212 | 19,280 |
| cluster fell silent | 93,296 | 93,296 |
| file compared | 736,100 | 91,466 |

Two later runs:

| Commit | Result |
|---|---|
| 0c1b434 | Stopped after four minutes, with no failure so far, because the review below changed the simulator |
| b91a23a (same engine) | Seeds 1 to 100,000 clean: 540 simulated hours in 8.9 minutes on 6 cores. 11,120,714 writes acknowledged, 26,828 rollbacks; a sole voter was put at risk 464 times, and 110 unwitnessed writes were excused |

The ordinary test executes 94% of the engine's statements (not counting `Host`), 90% of the log's and 88% of the page store's.

## Aiming at hangs

Fresh seeds went on finding a hang in about 100,000. Most had one shape: replicas disagreed on who the members were, and the one
that knew best failed. Random storms seldom show that, because a hang is seen only if the storm *ends* in it; the next restart
clears it. So two fifths of the seeds now end just after a chosen delicate moment, with the node there left sick, and most of
those do little but move one database. The directory now also tells a dropped node at once, as the real one does.

| Seeds of that kind | Hangs |
|---|---|
| Short storms of moves, with no chosen end (four sets of 5,000, each with one earlier fix taken out) | 0 |
| 5,000 that end after a change of members, with the quicker directory | 9 |
| 15,000, once a voter was demoted before it was removed | 6, of two other causes |
| 15,000, with those mended | 0 |

Earlier fixes had each spread the news of a removal in one more case. The demotion removes the need: no replica goes until a
majority has on disk that its vote no longer counts. Three regression tests that had been seeds became scenarios.
So, later, did `TestFollowerStopsVouchingForARemovedLeader`. A leader no longer removes itself, so its follower now has a configuration
too old to name it.

Seeds 1 to 100,000 ran clean at aa1fadb (614 simulated hours). Of 39,088 fresh ones there, seed 1799100850456384 failed: a group
without a majority filled a node's log with one unfinished write, and another group that needed that node took none. That stall
was a known limit for some time. For a while the checker excused it, and likewise
a log that such a write keeps over its limit (seed 3001881 at the time); the 100,000 ran with the second excuse. Both were taken out
again: a documented stall is still a stall, and a long run should go on finding it.

Seed 1799102557418788, of 37,330 fresh ones at 6b65e2b, failed because the checker was wrong: its one sweep ran while a move was on its
way to a leader. Sweeping again and again would have hidden a replica that came back late, as a second reader saw. It now waits for the move. With that, at ec3e508,
seeds 1 to 50,000 had one failure (25295) and 34,596 fresh ones another (1799103306457530). Both are a log that such an unfinished write keeps over its limit.

That stall has since been mended by [spills](shared-log.md). A build that spills any group at random, all the time, made 297,265
of them in 5,000 seeds, and none of those failed. With the engine of ab5452b, 78,093 fresh seeds ran clean (481 simulated hours).

## Scenarios with other luck

Each scenario is performed with ten seeds. With hundreds (`-takes`), eleven failed now and then. Four of them had found faults of the engine.

| Scenario | Failed | Cause |
|---|---|---|
| `SurvivorThatWasTurnedDown` | 11 of 400 | **The engine**: pre-votes that crossed, and a candidate that started over too soon ([failover.md](failover.md)) |
| `NewLeaderCommitsThroughFullLogs`, `StuckGroupsDoNotChaseEachOther` | 11 and 7 of 200 | **The engine**: the stall above, with many small holders in place of one large |
| `ReplicaThatHoldsAFullLog` | 12 of 200 | **The engine**: the replica asked only while the log was quite full |
| `UnfinishedUnitDoesNotHoldTheLog` | 1 of 200 | A write was refused as overload. That has not happened since spills; we did not trace it |
| `VoteRequestWaitsForItsTerm` | 10 of 2,000 | The leader waited for a transaction, and by then rightly passed the stalled node over. It now stalls when it is asked |
| `FullDisksRefuseWrites` | 19 of 6,000 | Nodes freed a segment, and so had room. What they free is now taken away too |
| `NewLeaderDoesNotRepeatEntries` | 2 of 200 | One write in 25 is large, and the follower's one recovery was counted as repeats. Its size is now fixed |
| `OverwrittenWriteIsNotApplied` | 2 of 200 | After a large write the old leader was sent a file, from which it rightly cannot tell. The same remedy |
| `FollowerWithAFullLogIsSpared` | 1 of 200 | A follower that was merely behind was taken for full. The same remedy, and it starts level |
| `LateWitnessStillObjects` | 1 of 500 | A frame that was on its way passed the cut, and the node retired before it could be used |

In the last six only the set-up changed, and no check. A second reader read the first five of those, and broke the engine under three.

## How sharp it is

`planted_test.go` builds bugs in with `go test -overlay` and requires each to be caught. Once, 22 more
one-line changes were tried against 1,500 seeds each: 14 were caught. Of the other eight, one is caught by a scenario, and one
(a delta from an ended tenure) after clients learned to dawdle. Six were not pursued then. Some of those only remove a second
line of defence. The real gaps are closed below.

## Faults that the design did not assume

All those seeds missed every way to lose data that was later found on real processes. The faults shared the design's
assumptions: a wiped disk never came back, only `db/` failed and only once, all nodes ran one build, and a group that lost
its majority was excused. The new faults were written from the invariants, before the engine was mended. Half of the
time one strikes several nodes or all, with the same parameters.

| Fault | What is expected | Scenario that failed on the old engine |
|---|---|---|
| A start on an empty or an old disk, then the real one | The old identity goes on. Only replicas that were put on the stand-in count as lost | `TwoNodesStartWithoutTheirDisks`, `TwoNodesStartOnOldDisks`, `DiskComesBackAfterItsReplicaWasReplaced` |
| Crash loops of up to 1,100 starts | No new identity | `ManyFailedStartsCountForNothing`, `ManyShortLives…`, `ManyWorkingLives…` |
| Lasting EIO, EMFILE, EACCES or ENOENT, under any path | No damage, no new identity, and a warning. Trouble with one replica stops no process | `EveryReplicasFileFailsForAWhile`, `LogIsReclaimedAgainAfterAnError` |
| Panics on the loop and in jobs | The log turns over and the other groups go on | `ReplicaInTroubleDoesNotHoldTheLog` |
| Links with a largest frame and a bounded queue | No frame is too large | `CatchingUpFitsTheLinks` |
| An older build | It stops, and the right one goes on | `OlderBuildRefusesToStart`, `OlderBuildStopsAtAnEntry`, `OlderFollowerStops` |
| Rescue, also beside a live majority | Each history is linear, and both stay salvageable | `RescueBesideALiveMajority`, `LostNodesReturnTogether` |

Of the first 1,000 seeds, the old engine failed 392. Its first mended version failed 79 of 1,500, a few of them for the
checkers' own mistakes. `bugs.md` lists what the simulator found from then on.

- **An older build is played by translation.** A second binary would not fit in one goroutine, and hooks in the engine
  would test the hooks. So a bit is set in a format or a kind, under a good checksum, in what the older node finds in its
  log and its frames, and cleared for everyone else. A node that cannot read a frame does not stop: it refuses that peer.
- **A rescue forks the history.** The tree of versions already allowed it: a database then has two paths, and an answer is
  checked against the one of the replica that gave it. The new path must begin with all that the survivor had.
- **What is owed is measured, not argued.** Now and then the checker cuts the power of a copy of each disk and runs salvage on
  it. If a fault may have cost a group its majority, salvage runs just before it and just after, and only the difference is excused.
  Beside a file that has rotted, it [joins one disk's file with another's log](../bugs/simulator-misses-a-split-write.md) if it must.
- **Removals are checked as they happen**, against the configurations that the checker has seen. It does not ask the engine's `Replaced`.
- **Check the first step, not the harm.** Three planted bugs had passed 8,500 seeds, since each needs several more faults
  to reach a client. Now a vote is compared with the synced disk as it leaves, and a read or a blank replica's file with the frames that
  have been to a majority and back. Seeds 2, 40 and 6 caught the read, the vote and the file.

A seed now costs about twice what it did: 80 a second on four cores, against 170.

Seeds 1,000,000 to 1,099,999 ran while the last fixes went in, each 5,000 on the latest code. Seven failed: two for bugs of the
engine, and five for mistakes of the simulator.

Wrong guesses in these checkers:

- A write was required to have a quorum of its own leader's. A deposed leader rightly acknowledges one that its successor commits.
- After two followers had panicked, only the second was restarted. Either may be needed.
- A file that had lost its log was taken for salvageable because its synced part was. The unsynced part blurs it.
- A janitor acted on proof from before a rescue. Whoever destroys a replica must have the proof from that replica's own history.
- A lost file can leave an obsolete generation as a replica's last directory, which is rightly removed.
- A group with one replica moved onto a log that had rotted unseen, and rightly let the sound copy go. What is left is then measured again.
- A deletion was acknowledged in the round in which its leader died, so the checker had not seen its configuration.
- A group dropped a broken replica while another's log had rotted unseen. That is two replicas lost, and needs a rescue.
- A staged file beside a log that does not name it was counted as a copy. It is a founding that was cut short.
- Entries below a base were not translated for a new build, although a copy of the file can move the base back.
- A second loss was allowed while a restarted replica's removal still waited in a log.

## Wrong guesses in the checkers

- A clean stop was taken for a failure to converge, when it had been asked for just before healing.
- A wipe was allowed in a two-replica group that had three voters in mid-move.
- With overlapping jobs, a failed sync was blamed on the wrong one.
- Files were compared while a last write was still on its way, in runs that skip the wait for silence.
- A log that loses its last batch to rot leaves its files ahead of it; they are then rightly found damaged.
- The directory's sweep ran once, and missed the replica of an abandoned founding that finished later.
- A head that fails while opening reports only that it is closed.

## Review of those corrections

Someone who had not written the simulator read each change. None touched the checks on answers. Four
excused more than they needed to, and were narrowed.

| Correction | Verdict |
|---|---|
| Clean stop before healing | As strict |
| Wipe in a two-replica group in mid-move | As strict: the third voter may be on its way out, so the wipe can cost a majority. Reckless runs still do it |
| Failed sync blamed on its own job | Stricter: every failed sync must stop the node, not only the first |
| Wait for the last write | It gave repair 10 s more. The wait now comes after the deadlines |
| Files ahead of a rotten log | It also excused damage after a wipe or a rollback. Now only in a process that started after log rot |
| Repeated sweep | It cleared any late stray. Now only those of abandoned foundings |
| Head that fails while opening | One failed call excused every database of the process. Now only the one that it hit |

**Sole voters.** Seed 43487 (at a837d85) lost two acknowledged writes, and rollbacks and log rot were then taken out of all runs
with one replica. The failure is within the documented limit: the peers had last seen the node at position 131, the
copy was at 136, and the lost writes were answered 42 and 28 ms before the rollback with no frame in between. But the
exclusion also dropped every rollback that *had* a witness. The faults are back, and the checker forgets only what the
voter did after its last frame that arrived. In 2,000 seeds bent towards this case, 1,864 rollbacks and 491 excused writes
showed no violation; with a sole voter's wait for its witnesses taken out, such seeds fail. The same faults are also
back in runs whose nodes watch only those that they share a group with.

Two more things were mended. The log's limit is again checked while the cluster falls silent, not only before. And the
documented way to replay a seed ran nothing, because `go test` takes `-trace` for itself: the flag is now `-replay`.

**`receiveCommitted`** moves a commit index with a made-up heartbeat. By reading, it is safe:

- The sender's commit index is a true one, and an equal term at that index means equal logs up to it. The check reads
  the log only when Raft has nothing unsaved that could differ from it.
- The receiver rises to the sender's term, which is at least the one that committed the entry. So every leader that it
  can still obey has the entry, and Raft's "I have up to my commit index" answer to an old append stays true.
- Raft takes the sender for the leader of that term. That keeps the vote, and at worst refuses one until the next
  term. The engine never asks Raft who leads, and the answer to the heartbeat has no context, so it confirms no read.
- A leader ignores it. A rescue leaps 2^20 terms, so entries of the abandoned history match none written since.

## What it does not show

- Rollbacks and rot in the log happen only while witnesses can be reached, so never to a sole voter that no node watches.
  What a sole voter did after its last frame arrived has no witness, and is excused (`witness.go`).
- A group whose disks may have been destroyed must stay truthful, but need not make progress unless it is rescued.
- A database is rescued at most once, and nothing is destroyed after a rescue. Old disks on several nodes at once have only a scenario.
- SQL, idempotency keys, routing, the directory, an operator's purge, `Host` and data races are outside it.

## Seeds 2,000,000 to 2,099,999, at f9edb26

741 simulated hours, and three failures. None lost an acknowledged write.

- **2096692** was the engine's. A founder was asked for its vote before it had been made, and its "no such replica" reached the
  candidate after that had won. The leader removed a sound voter, and then failed itself. An answer to a candidate no longer counts.
- **2053921** wiped a learner whose promotion was in flight, and 50 ms later the leader: two of four voters. The simulator judges
  what a group can survive by applied configurations, and so demanded progress. It now counts a learner whose disk is gone as a lost disk.
- **2054915** rotted the log's last batch, which named a new group's first file, and the next start deleted that file as a transfer
  cut short. The database had not been published, and its other two founders had it. The check of proof objects all the same, and
  has not been changed. A node now [deletes nothing until its witnesses have answered](whose-disk.md#an-old-log).

A change to the engine gives every seed other luck, so these numbers reproduce only at that commit.

## Seeds from 7,400,000, at 62e9741

**7466933**: a node on an old copy of its disk founded a replica before its witnesses had answered, and retired. Its real disk then
came back under the same identity, without that replica, and the group of two never had a majority. No write had been made.
`Engine.Found` did not wait for the node to be admitted, and now does (`TestNodeFoundsNothingUntilItIsAdmitted`).

## Four checks made stricter

A review named six checks that proved less than they seemed to. Two went with the old rule for starts. These are the others.

| Check | Was | Is |
|---|---|---|
| A majority is enough | An operator could end waits, and a group that had ever been hurt owed less | That stays for the storm's aftermath. In a third of the runs with three replicas and a cell, the healed cluster then meets one more failure with no operator, and every group must take a write. Among five, others restart too (`unattended.go`) |
| The audit | A disk lost beside a replica without a file lowered what was owed | All is owed. It may take one disk's file and another's log, to the byte, which happened once in 50,000 seeds. The group can join those; `flotilla salvage` still cannot |
| Errors that a leader's file may give | Any lack of memory or space, and any error that the process had ever met | Lack of space only while the disk is full, and an injected error for 1 s after its last occurrence (`excuses.go`). Rot and a removed file excuse their own error on that node until its replica is rebuilt |
| A write that commits after the last restart | A pinned seed, which nothing showed to reach the case | A scenario that fails unless it does |

They found nothing in the engine in 50,000 seeds. The first had two false alarms of its own: a group of one replica, and a start that was still due after the final stop.
