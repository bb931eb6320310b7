# The tests that changed for 0.3

A language model that wrote none of the changes gave these verdicts. It read the diff of every test, checker and harness from 94e788b1 to 1d935480, and the new tests too.
It ran only the few trials that are named here. A "break" is one that [the changelog](../../CHANGELOG.md) lists.

## Expected failures that went

| Change | Verdict |
|---|---|
| Go's pool after `db.Exec("BEGIN")` was shown "as on a file" | **Was weaker, and is mended.** It showed one harmless read. In a trial, one goroutine sent a refused `INSERT` again and rolled back: a file kept no row, and Flotilla kept one. The bug is listed again, with that program |
| Go's `Commit` after an ignored error, as on a file | **Was weaker, and is mended.** It ran two programs, and had lost its comparison of the calls' bytes. Now one runs on both, the comparison is back, and the reference says where a file differs |
| A large integer that throws after its commit, as on a file | Sound: one program, one result, and the reference says so |
| A recovery from a bucket that was rolled back | Follows a break. No test rolled a bucket back any more; one does again. A rollback of under a minute still passes, as does any with `--lost-at unknown` |
| The serverless client's `migrate()` | Follows a break, and asserts the refusal and the rows |
| An undo half under an unknown mark; votes on a full log | Stricter: assertions now, with more cases |
| A stop that cut calls | Stricter. A sleep of 2 s could have failed it by chance, and is now a condition |
| A panic in the router; a migration that its application has run | The mended case is asserted, and what remains is still an expected failure |

Each line that left the README's known issues belongs to a row above. Of those that left the longer list, the one on memory rests on unit tests: no real node was filled with connections.

## Other changes

| Change | Verdict |
|---|---|
| The simulator and the model of identities moved to cluster version 5 | **Was weaker, and is mended.** Nothing ran at 4, where a cluster stays until `cluster upgrade`. Now some seeds, the scenes in a cell and the model run at both |
| Python's test of a fork joins its threads and uses only the given nodes | **Was weaker, and is mended.** It is back as it was, and the fork in C has a test of its own |
| Go scans a plain `DATE` as a time | **A break of another kind.** It matches `go-sqlite3` and the changelog lists it, but a program that scans into a string now gets another value, with no error |
| The upgrade test repeats `backup verify` at a release's nodes | A new retry, and a sound one. A released binary gives [that false alarm](../bugs/handover-is-called-behind.md). Any other verdict fails at once, and the command must still succeed |
| The upgrade tests otherwise | Stricter: two releases, their clients and mirror, and every database's sum |
| `backup recover` gets `--lost-at unknown`; two tests want exit 3; one waits until its `--at` is saved | Follow breaks, and keep their checks of rows and tokens |
| `TestABacklogTakesOneListing` makes its packs before it sends them | The test was wrong: its old pattern is a paused node's, which must list, as a new test requires |
| The migrations' fixture states an empty past; "splits a column" is refused | Follow a break. Databases with an unstated past have their own table of cases, which has grown |
| The test of rebuilds that copy by position went with its code | One case stands for its five. In a trial all five kept their verdicts |
| "Partly applied", `bindPrisma`, `row.length`, the refused `RELEASE`, counters, an ignored `OFF`, `"write"` batches, a `DROP` beside an empty copy | Follow breaks. Each asserts the new answer, and keeps its other checks |
| Two tests of the time limit, and two of `client` | The same assertions, with the limit only around the endless call, or on a fake clock |
| The record's judge | Stricter. A full disk anywhere in a run still allows a `reset` at any time in it, though now for one commit |
| New signatures, fields and texts of errors | As strict |

## New tests

| Find | Now |
|---|---|
| Two skips could hide a failure: a revert that was not held up, and any error of a full-text table | Mended |
| Three could pass with nothing checked: the mirror's heap, a broken download, and a copy without its root. One could hang, if an undelete failed early | Mended |
| `TestANodeGivenByAnotherNameIsOutlivedForANewDatabase` could fail by chance | It now waits for the node's list. **It still counts on** each client's having fetched that within 100 reads |
| Two tests of the wait that a reader of the feed asks for ignore the read's error | Sound: they assert only the request |
| A table that is only named like a part of a full-text index was asserted to be writable | That guard was narrowed so that old dumps load. The case is now an expected failure, and listed |

No new test has a fixed port, or a seed from the clock.

## The work on overload and speed

Another model, which wrote none of it, read the tests from 26ee1cc3 to d1033cdf.

| Change | Verdict |
|---|---|
| `TestABusyFileIsFetchedByRegionsOnce` reads through a head | **Was weaker, and is mended.** It passed when a region was fetched again for every block |
| `TestARegroupingIsSpreadButOutrunsNewPacks` reads each part once | **Was weaker, and is mended.** It covered only the hurried pace, which is no longer the usual one. At leisure a regrouping may take four minutes, where the bound was 90 s |
| `TestARegroupingGoesSlowlyUnlessSomethingWaits` has twice the spool | The old fixture was wrong for the comparison: with ten packs the spool itself makes it hurry (10 s against 8). **Its bound on so small a spool was lost, and is back** |
| The tests of waiting for the disk moved to `signs_test.go` | One had gained a second of slack, and is exact again |
| The test of a database's share went with its function | `TestAdmit` has the same table, on both sides of each limit |
| A crowded leader is sent only the steps of open transactions; a full disk is not skipped in CI | Stricter |
| `TestANodeGivenByAnotherNameIsOutlivedForANewDatabase` waits for a condition | As strict, and no longer counts on 100 reads |
| The tests of rations, the drivers' interpreters, new names and signatures | As strict |

**Fixes undone.** Of 45 parts of fixes that were undone one at a time, the tests nearest to them caught 34. Each of the other 11 now has a test that fails without it:

- Scheduler: admission is told that the node is settling, and a long round of short turns keeps its goroutine.
- Intake: databases take turns, and a body that has lost its place waits for another.
- Pages: a region is fetched once, and from the first read of a file that was busy. A leader rehearses before it sleeps.
- Log: a pass reads ahead of its supplier's checkpoints, and writes are taken as soon as a full log is freed.
- Backup: a missing base hurries a routine one, and a filling spool a regrouping.

**Chance.** `test/healing` passed once on eight CPUs that it shared with other builds and tests. Its slowest call took 14 s, of the 60 allowed.
It needs three calls as proof, and at the rate that it had measured those came 7 s apart. So its patience now adds the time that they take to come.
`TestTheBudgetOfAllClients` passed twice there. **It still counts on** a client's not being stopped for seconds, since the budget goes by the real clock.

## The last fixes

A third model, which wrote none of them, read the tests from d1033cdf to dfe535af.

| Change | Verdict |
|---|---|
| `TestCallsThatGiveUpDoNotKeepTheBudgetSpent` has bursts in place of an outage | Stricter. Its old case moved to `TestFixedWorkersThatANodeRefusesLoseNoCallToAnOutage`, which allows no failure. The small burst keeps the old bound, outside the expected failure: without the budget's lapse, workers failed for 163 s of the 60 allowed |
| `test/healing` adds the time of four calls to its patience | **Was weaker, and is mended.** Calls could go on failing in that time. Now none that begins in it may. A slow load's three calls of proof may still come later than before. No run has reached that time |
| `test/healing` measures all loads after it has added them, and shows an open bug | As strict. The share that it checks there is new, and passes either way |
| With `-full`, it searches for the rate that holds | Another workload, so its figures do not compare with earlier ones. The bars are the same, and "normal" is stricter, since calls that met the trouble no longer raise it. This was read, and not run |
| The tests of regroupings, regions and the grace for a slow disk | Stricter |
| Two fixes were undone in dfe535af | Three tests went with the code that they came with. `TestAnHeirBeginsOnANodeThatNeverHasCPUToSpare` is **weaker, and says so**: standing by is an expected failure, and the base is still asserted |

**Chance.** None was found. Most new tests run on a fake clock, and those nearest to a race passed ten times each. The small burst gave 54 s in each of the eight runs that were read.
`TestARestoreWaitsForADirectoryThatItsOwnWriteHasHeldUp` **counts on** five attempts' fitting into the product's 10 s. The whole test takes under one, with `-race`.
