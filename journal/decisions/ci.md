# `make test` in lanes

**Problem.** It took 22 minutes on 32 cores, most of which were idle. The process tests began only after all others, ran four packages at a time, and `independent` ran one
test at a time. But more at once has a price: at a load of 300, tests with time limits have failed, and each node reserves up to 320 MB of disk.

## What there is to run

Measured on five CPUs, with four to six of these rows running at once, on a machine whose other CPUs and disk were busy too. That about doubles the times: `independent`
takes 591 s on six quieter CPUs. No test failed at this density, of up to 17 clusters on five CPUs, which is more than the lanes now reach on any machine.

| Package | Tests at once | Seconds | Of CPU | Peak disk, GB | Its longest, in seconds |
|---|---|---|---|---|---|
| `faults` | 4 | 1,748 | 1,563 | 3.2 | `TestCuts` 319, and five more above 230 |
| `independent` | 1 | 1,259 | 735 | 1.7 | `TestPromises` 194 |
| `clients` | 4 | 703 | 308 | 2.9 | `TestJavaScript` 599 |
| `cli` | 4 | 566 | 347 | 5.0 | A build without tags, 247, with a cold cache |
| `elastic` | 4 | 505 | 865 | 10.3 | `TestCellsSplitAndMerge` 124 |
| `upgrade` | 2 | 457 | 533 | 0.7 | Those that build another release, 290 |
| `backup` | 6 | 455 | 492 | 7.2 | `TestWholeLivesUnderWrongClocks` 88 |
| `security` | 4 | 368 | 156 | 7.4 | 62 |
| `large` | 2 | 162 | 46 | 2.2 | 131 |
| `status` | 4 | 81 | 86 | 7.2 | 52 |
| `overload`, `deploy` | 2 | 74 | 11 | 2.6 | |
| Packages outside `test/`, summed | 4 | 2,181 | 1,532 | 16.7 | `TestANewLeaderLoadsNothingOfABusyFirmsDay` 157 |
| The same with `-race` | 4 | Over 4,900 | Over 2,700 | 16.7 | The saver's `TestRandomFaults`, over 500; that test again, 454 |
| The linters | | | 350 | | |
| `sim`, of which only a part was timed | | | Over 700 | | `TestPlantedBugsAreCaught`, about 500 of CPU |

The 16.7 GB were a surprise: one test of `migrate` kept 52 nodes until its end, for some ten seconds. In two lanes at once it could have filled the disk. Each of its cases
is now a subtest, and the package peaks at 1.7 GB. No row held more than 3.6 GB of memory, so the disk is the tighter bound.
All of it is about 12,000 seconds of CPU, or six minutes of 32 cores.

## Options

Only the last was built. The others were judged from the table.

| Option | Outcome |
|---|---|
| Raise `-p` and `-parallel` | The bound is their product, which is seldom reached. A package's serial tests still run in a row: all of `independent`, 567 s of `faults` and 297 s of `security` |
| `t.Parallel()` in every test | Some tests change the environment or measure the heap, and it bounds nothing across packages |
| A lock for each cluster, in the harness | An exact bound. But a test would wait with its timers running, and two tests that each need two clusters could wait for each other |
| A process for each test | The best packing, but `go test` links anew each time, and there are over 400 process tests |
| **A few processes for each package, queued by `xargs -P`** | No test changes. The bound holds across packages, and the order is a list in the Makefile |

## The first lanes

| Lane | Processes on 32 cores | On two | Each runs | Priority |
|---|---|---|---|---|
| `cluster` | 17, or one for each 4 GB of free disk | 2 | Two tests at once | Normal |
| `race` | 11 | 1 | Four | Normal |
| `unit` | 7 | 1 | Four | Normal |
| `lint` | 1 | 1 | | Low |
| `sim` | 16 | 1 | Seeds on every core | Lowest |

`cluster` begins when `unit` and `race` have ended, and below 16 cores those two run in turn. The control plane's simulation keeps normal priority, since it runs real SQLite.
`scripts/report.sh` ends each run with the times from which to reorder the lists.

Tests are dealt out in turn, so a new test moves the later ones to other processes. Two long tests could then meet in one, which is why the longest are named and get their own.
`test/clients` stays in one process, since its tests share a folder of npm packages. `independent` has fixed ports on a random subnet, and now claims that subnet first.

## Whole runs

The table above suggested nine to eleven minutes on 32 cores. It understated the CPU time, which is 275 to 317 minutes, a third of it in the kernel. So no schedule can take much under ten.

| Run | `race` and `unit` processes | Took | Outcome |
|---|---|---|---|
| Go's cache empty | 8 and 6 | 17 min 23 s | `race` began four minutes late, after its compilation, and its last package alone took the final four. Two tests of `host` failed, which had yet to follow a change |
| That compilation beside the tools' installation, and those packages first. The cache warm, and other work on the machine | 11 and 7 | 12 min 14 s | The load passed 700, and three fault tests failed |
| The same without other work | 8 and 6 | Ended early | The load was 660. In `TestRestoredImage` the stop of five nodes heard nothing of one in 8 s, and a node exited 75 |

Two of the three led to [a bug](../bugs/full-leader-sleeps-beside-slow-disks.md). The third was [traced later](../bugs/creation-ends-after-its-name-was-found-free.md): after the rescue in `faults.TestRescue`, one of the names that the test had deleted, or found free, had a database with one replica.
Its creation may have had no answer and ended late, or [the survivor may have lacked its deletion](../bugs/rescue-revives-a-deleted-database.md). Its disks were not kept.

So our guess was wrong that the simulator's low priority would keep it out of the way. It had a fifth of the CPU time, and the kernel nearly two fifths, and one step of that test took 24 s.
That changes a fault test's timing as surely as an edit would. The process tests now run after the other lanes, as they did before.

In the first run with that order, `route.TestEveryAnswerIsTrueUnderRandomFaults` died of a segmentation fault inside the race detector, as its bubble fired a timer.
By the source of Go 1.26, all timers of a `synctest` bubble share one context of the detector, and one that is due at once is fired by whichever goroutine sets or reads it. So two threads can use that context together.
The router and its test now make no such timer. Eleven runs of the old code did not show the crash again, so this is a fix by reading, and other packages' bubbles were not searched.

A later run failed in `database.TestAPanicSparesAReadThatWaitsForItsSnapshot`, as did 2 of 900 repeats on two crowded CPUs. The test was wrong. It planted a panic in the next read of the disk, meant for the write.
When the read before it got a turn of its own, that read met the panic, and both calls were answered rightly. The panic is now kept for the write, and the assertions are the same.

At d26c3d56 `elastic.TestGrowAndShrink` failed, after passing in the two runs before. Two minutes after a sixth node had joined, one node led 39 of 300 databases and the others 50 to 53.
[It led two shards of the directory](balancing.md#calls-on-the-directory-kept-tenants-from-a-node), and the balancer is mended.

## One queue, and sets of eight CPUs

Nearly every whole run had one failure, each time another. The lanes bounded processes, but each process took all 32 CPUs for its own: 16 simulators had 512 threads, and each node 64 for Go and 22 workers.

| Option | Outcome |
|---|---|
| Fewer processes in each lane | The threads still multiply, and a lane that ends early leaves its share idle |
| CPUs of its own for each lane | The same idleness, and a split that must follow the tests |
| Two CPUs for each process | Nothing could starve, but nodes of two CPUs serve their sockets in another way, so no test would run the code for more. Half the CPUs would idle |
| **One queue for `unit`, `race` and `sim`, with `GOMAXPROCS=2`** | Six processes for each eight CPUs, so at most three running goroutines for two CPUs, whatever their lanes. No priorities are needed |
| **Each process on a set of eight CPUs** | `cluster` has three processes on each. One of `faults` uses 1.1 to 1.8 CPUs and one of `backup` 0.4, so a set is at most two thirds busy |

Only those in bold were built. A share's tests are now read from the source, which spares a link for each, and `go test` no longer vets what `make lint` does. `TestPlantedBugsAreCaught` is divided among four processes.
The report has each process's CPU time, and the machine's load twice a minute.

One run measured it, at 77c93f48.

| | Before (d26c3d56) | Since |
|---|---|---|
| `unit`, `race` and `sim` end after | 535 s | About 360 s, but for four processes that hung |
| The load meanwhile, and the kernel's share of the CPUs | 300 to 700 and nearly two fifths, in earlier runs | Under 50, and under a tenth |
| `cluster` | 477 s, with 14 processes | 589 s with 12, in which failing tests waited for minutes. The load passed 100 for two minutes, while ten shares of `faults` ran, and 81% of the CPU was used at most |

So a run should take about 16 minutes with its two of compilation, and misses the bar of 12. The disk bounds `cluster`, which uses under two fifths of the CPUs on average. A run on two cores was not tried.

That run failed, for five causes.

| Cause | Mended by |
|---|---|
| 28 process tests could place no replica. The default limit of the log had become an eighth of the disk on a machine with much memory, and all of it counted as owed. So nothing fitted below 36 GB free | `space.RoomOf` sets at most 4 GiB aside for the log. We first blamed six shares of `elastic` at once. They are now three, which begin with the lane, and that order is not yet measured |
| Two tests hung on their fake clocks, after changes that had not been run against them | Each was mended. A hung process now ends after 20 minutes |
| A log gave its spare files back too readily | [See that bug](../bugs/spare-log-files-keep-a-full-disk-from-writes.md) |
| `upgrade.TestTheClusterVersionRisesOnlyWhenAllCanFollow` ran `status` once, and a node that had just started called two databases' backups behind. It does so until it has read the bucket, and we take it that they had just moved there | The test repeats `status` for that verdict alone. The false alarm is now [rarer, but not gone](../bugs/handover-is-called-behind.md) |

The second run, at 57598692, took 14 min 38 s with Go's cache warm. One test failed, for [a race in the product](../bugs/drained-node-receives-a-replica.md).

## Finding tests that fail now and then

A whole run tries each test once, so waiting finds one such test in twenty minutes. These find them sooner.

| Method | Found |
|---|---|
| Stop the test's process for 0.05 to 1.3 s after each 0.1 s or so, through `go test -exec`. Start it with `setsid`, or it dies of SIGHUP when its shell ends | In 32 packages, nothing. In `database`, after the change below, only `TestOfManyLongWritesOnlyOneThatHasHadItsTimeIsCalledTooLong`, which takes a stop of half a second within its first tenth |
| Repeat each quick test up to 180 times under `-race -cpu 1,2,6`, with short stops | A race in `fastpath`, in 1 of 24 runs: the loop prefetched the TLS buffer of a connection that it had just passed to net/http. Another in `host`, in 9 of 18: the engine's prefetching read a store's slice while a checkpoint changed it |
| Each package under `test/` but `clients`, `deploy` and `orms` once, on CPUs with a load of four to ten each | Nothing |
| The same for `backup`, `elastic`, `feed`, `status` and `tenants`, while each node is stopped for up to 0.4 s about once a second | [A log's spare files kept a full disk from taking writes](../bugs/spare-log-files-keep-a-full-disk-from-writes.md). The method can resume a node that the test has paused, which gave one false failure |
| Nodes built with `-race`, in three process tests | Nothing |
| 40 times the cases for the tests that draw theirs at random | Nothing |

`database.TestSeveralWorkersKeepEachDatabaseInOrderAndPassLongTurns` was refused calls because its turns began a second late, as the product should. Every test of that package on the real clock could meet that,
or lose a transaction after 5 s. Its fixture now gives such a test only the limits that it sets. In a `synctest` bubble the defaults hold.

So a crowded machine by itself failed little. Three of the faults were the product's, and short stops widened their windows.

One is not proved. `backup.TestFullDisksTakeWritesIfTheBucketHangsAndTheLeaderDies` once had its writes refused for 59.9 s, and about a hundred repeats took 3 to 15 s.
A replica without a leader has ten seconds to list the archive, but waited on a mutex that a hung listing could hold for a minute. `Packs.View` now keeps its caller's deadline. That is a fix by reading.

## Two queues for the process tests

A whole run on another machine then failed in `test/bench`. One local cluster had lost power, and a second chose the same ports while they were free. The first could not restart, and its load went into the second's databases.
Two random choices among 20,000 ports had met, so no number of repeats would have found it. A node's ports are now claimed for as long as its cluster runs (`local/ports.go`).

We then repeated the process tests on half the CPUs, at a load of 100 to 150, while the host took up to a third of the CPU away. Three passes of four had no failure. The first had two:

| Failure | Cause |
|---|---|
| A native client's write was taken after its `COMMIT` was lost | [A race in the product](../bugs/native-client-stays-in-its-transaction.md). Tracing it showed a second test that asked more than is promised, and failed 2 of 28 runs |
| A node exited 75 after SIGTERM | All nodes took 5 s over each call just then, and a stop waits 3 s for its peers, as the manual says. Neither the product nor the test changed |

So starvation still fails a test, and the schedule should avoid it.

| Option | Busy processes at once, on 32 cores | Outcome |
|---|---|---|
| One queue of 12 | Up to 12, at a load near 100 | The process tests take 8 minutes |
| One queue of 8 | Up to 8 | About 10 minutes, by the sum of their times. Not run |
| **Two queues of 4: those that keep CPUs busy, and those that mostly wait** | 4, each on its own set of CPUs | About 11 minutes. It gives up the bar of 12 for the whole run |

A last search took both kinds of test.

| Method | Found |
|---|---|
| Repeat 2,006 tests outside `test/` singly, 61 times at the median and the longest once | Nothing |
| Stop the process for 0.02 to 1.2 s after each 0.08 s or so, in 957 of them | Two tests of `database`, whose short limits also bound their setup. They run on a fake clock now, and the test of many long writes is split so that no stop fails it |
| Time the steps of `TestStoredSQLIsOnTheClock` under `-race` on crowded CPUs | It used 18 of its 30 s. It now bounds processor time |
| Break where the runtime fires a bubble's timer that is due at once, in all 24 packages with bubbles | 275 in `bench` and 15 in `backup/saver`, each from one `sleep`. Neither sets such a timer now |
| Read for shared ports, names, paths and dates, but not in `faults`, `backup`, `elastic` or `independent` | Tests of `transport` and `host` used a port after closing it. A test of the store gave a refusal only 300 ms |
| In ten packages under `test/`: stops of nodes, and syncs of 200 ms. Old fixtures with clocks up to 30 hours ahead. Expected failures, 6 to 641 times each | Nothing |
| 20,000 new seeds of the simulator, and 300 twice | No failure, and no difference |

## With a quarter of each CPU taken away

A rented machine's host can take half of the CPU for minutes. To meet that on purpose, a program at the highest priority took a quarter of each of four CPUs, in bursts of up to 8 ms, while two test processes ran there.
That is twice as dense as `make test`, and the host took up to 47% besides.

| Run once each | At | Outcome |
|---|---|---|
| `backup`, `bench`, `cli`, `elastic`, `feed`, `independent`, `large`, `overload`, `security`, `status`, `tenants` | 0.2.0, with the empty version 5 | No failure |
| `faults`, and the two new records | Midway through the fixes of 0.3 | No failure |

So we were wrong to expect that stolen time alone would fail them. It was not tried on `clients`, `console`, `deploy`, `drivers`, `guides`, `orms` or `upgrade`.

The risks that were known by reading:

| Risk | Now |
|---|---|
| `TestTheTimeLimit` and `TestAStatementThatHasCommittedCanStillBeStopped` failed if their process stood still for 300 ms within a short call | The limit is set only around the call that is to exceed it |
| Two tests of `client` had the same with 300 and 500 ms | They run on a fake clock, over pipes |
| `mount -o loop` could take a modelled disk's device before it was set up | The disk then makes another. This is a fix by reading |
| The half-open routes of `native-connections.test.js` must reset a connection within 100 ms | It remains |
| A node that hears nothing of its peers for 3 s exits 75, where the harness wants 0 | It remains, since that is what the manual promises. It did not show in these runs |

Whole runs beside other work, at a load of 100 to 150, then failed three tests.

| Failure | Cause |
|---|---|
| `logging.TestLinesThatNothingReadOutliveTheProcess`, `upgrade.TestTheClusterVersionRisesOnlyWhenAllCanFollow` | The product's new spare room for audit lines was a named file, made in the background, also by a build that then refused the directory. It has no name now |
| `upgrade.TestVersion4UpgradesNodeByNodeAndBack` | The test was wrong. It asked the released 0.2 for no [false alarm](../bugs/handover-is-called-behind.md), which that build is known to give. It repeats `backup verify` for that verdict alone, and [another model accepted that](../measurements/changed-tests-of-0.3.md) |

## The record in CI

`make test` now [records what clients send and get](../../test/independent/record/README.md) for 25 s of faults, twice: with 150 clients that never pause on three nodes of one CPU, and with nodes built for the race detector.
The judge's only limits of time are those after which the cluster must have healed, of 40 s to two minutes.
Its [three excuses](../measurements/last-record-of-0.2.md) are gone. A `reset` fails unless a disk was full, and then stands for one commit. A rescue excuses events and refused batons only in the databases that got a new id, and their feeds must tell of it.

## Left as it was

- `scripts/slow-tests.txt`. `testing.Short` would put the same list into 66 tests, and would not be shorter.
- JavaScript has a linter, oxlint, and no type checker. `tsc --checkJs` made 24 complaints about the console and the example, nearly all of types that it could not infer.
  Python has pyflakes and pyright, and the shell scripts shellcheck. Together they take seconds.
