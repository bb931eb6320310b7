# The simulator

**Problem.** The engine's worst bugs need three or four unlucky things at once, and a test on real processes can
neither aim at them nor repeat them. `internal/sim` runs the production engine, log and page store as a whole
cluster in one goroutine, from a seed.

    go test ./internal/sim                                  # 500 seeds, scenarios, planted bugs: 24 s on 2 cores
    go test ./internal/sim -run 'Seeds$' -v -timeout 0 -seeds 100000
    go test ./internal/sim -run Trace -trace 1234           # every frame and disk call, then each node's state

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

The ordinary test executes 94% of the engine's statements (not counting `Host`), 90% of the log's and 88% of the page store's.

## How sharp it is

`planted_test.go` builds nine bugs in with `go test -overlay` and requires each to be caught. Once, 22 more
one-line changes were tried against 1,500 seeds each: 14 were caught. Of the other eight, one is caught by a scenario, and one
(a delta from an ended tenure) after clients learned to dawdle. Six were not pursued. Some of those only remove a second
line of defence, but at least these are real gaps: a vote not saved when the term does not change with it, and a deposed leader
that sends a file to a blank replica.

## Wrong guesses in the checkers

- A clean stop was taken for a failure to converge, when it had been asked for just before healing.
- A wipe was allowed in a two-replica group that had three voters in mid-move.
- With overlapping jobs, a failed sync was blamed on the wrong one.
- Files were compared while a last write was still on its way, in runs that skip the wait for silence.
- A log that loses its last batch to rot leaves its files ahead of it; they are then rightly found damaged.
- The directory's sweep ran once, and missed the replica of an abandoned founding that finished later.
- A head that fails while opening reports only that it is closed.

## What it does not show

- Rollbacks and rot in the log happen only while witnesses can be reached, and never to a group's sole voter. A rollback
  that no peer witnessed loses writes, as seed runs with sole voters showed: their last writes have no witness until the next ping.
- A group that may have lost its majority must stay truthful, but need not make progress.
- SQL, idempotency keys, routing, the directory, `Host` and data races are outside it. `Rescue` has only a scenario.
