# Tests that were eased

A checker who wrote none of these changes read each against the promises. None was found to hide a loss or a wrong answer. Some hid waits that break a promise.
A test may require silence where an answer could lose writes. But if the silence breaks a promise, an expected failure must say so.

## Silence in place of progress

| Change | Verdict |
|---|---|
| 619ebaa4, 011e8574: three nodes wait for an operator | Strict about data, and five nodes must still go on alone. But no test objected to the wait after a power loss with a dead machine or an empty disk. Both are now [expected failures](../bugs/one-dead-machine-of-three-stops-a-restart.md) |
| 022afd2e, 9a10bbf6, 3e468d1e: a pair among five waits | Strict about data. The wait has [its expected failure](../bugs/a-majority-of-two-among-five-stops.md) |
| 4d897263: an operator confirms two of five | 69dbfd1d took the operator out again. Exit 75 behind a cut is what is promised |
| 5eb7cd15: a refusal without the directory became a limit | It hid a broken promise, since each database is to have its own quorum. [Open again](../bugs/database-waits-for-the-directory.md) |

## Retries and omissions

| Change | Verdict |
|---|---|
| 3d9e7443: a keyed call is repeated | Strict enough: only after `NOT_APPLIED`, and rows are counted exactly |
| 0781988f: a dump without `REGEXP` | It hid a gap. Nodes have the function now, and the dump has it again |
| ea0650d2: the large restore runs alone | No assertion changed |
| 8dd1c3d6: another kind of token is revoked | It dropped tokens that are made from the secret. The test now revokes both kinds, and passes |
| 4d669f2d: times are masked | Strict enough: no promise rests on those times, and wrong counts still fail at once. Its change to the simulator is stricter |
| b56daff8: `workUntilVisited` sweeps again | Strict enough: only after the check of the catalog has failed and used up its half second, and at most ten times. Any other failure ends the sweeps |

## Changes after 11b737d9

Those that are not listed are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| Followers got 20 s to copy what is unsaved, not 15. A rescue's nodes died 2 s apart | Weaker, and needless. Both are put back |
| Garbage had to get two fifths of the free memory, not half | Weaker. It is half again, but on a fuller node than before: the fix gives at most 1.5 times the live heap |
| `large.TestAWriteThatIsStagedEndsNoSnapshot` gave way to a test of `pages` | Weaker, since that does not show which pin a query takes. The old test still failed, rightly: its first report kept 225 MiB of earlier writes. It is back with a restart after those, passes, and fails on 0.1.0 |
| A key's lifetime and many slow writes lost their real nodes. A returning node's history has another workload | The first two cover fewer layers. All three old tests passed once against the fixes |
| 757df0cc: a cascade may follow a script of `@libsql/client` that left foreign keys off | Weaker. The calls of one expected failure must now cascade, so [that bug](../bugs/pragma-that-was-used-ends-with-its-stream.md) is fixed only for the Go, native and serverless clients |
| The simulator swaps voters jointly | Its checks are as strict, but take majorities from the engine's own `Config.Quorum`. Only two scenes and one seed in four still force single changes |
| Savers get 3 s to start after a power loss. Rot leaves a file's times alone | As strict: the gap and the alert are checked as before |

Three more fixed bugs name a remainder that has no expected failure: [a lost pack after a regrouping](../bugs/fast-clock-hides-a-lost-pack.md),
[a migration that a node of 0.1.0 accepts](../bugs/old-coordinator-migrates-an-import.md), and [an older file beside a touched manifest](../bugs/stop-exits-0-beside-an-older-file-alone.md).

## Changes after d2a11ef2, and two earlier ones

Those that are not listed are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| The restart in `large.TestAWriteThatIsStagedEndsNoSnapshot` | Weaker. Without it, one report of 14 still got `NOT_APPLIED` at 8a75f949, before the write was answered. [That remainder](../bugs/staging-ends-reports.md) had no expected failure, and the test did not check that its write succeeds. It now runs both with and without the restart, and checks the write and the rows |
| f1534111: `sim.TestASlowVoterCostsNoWrites` replaced an expected failure | Sound: it fails with the fix turned off. The old test was about a learner, and is back with the same checks for [that open bug](../bugs/slow-learner-has-writes-refused.md) |
| 427108bf: a migration's limit is timed by CPU | Strict enough: the limit is on CPU time, the factor is still three, and a lower bound is new. The wall clock gets ten minutes, not 90 s |
| The comparison with stock SQLite accepts `OUTCOME_UNKNOWN` for a lone `COMMIT` or `ROLLBACK` | Strict enough: only that one message, and only where stock SQLite has no transaction either. It does not check that the stream is new |
| Three expected failures about imports became ordinary tests | Each has a fix. A column's name that is not UTF-8 is now refused, and still not shown |
| 9630a785: the README lost its line on a panic in the scheduler or router | No fix. The exit became an exception to an invariant, which is a weaker promise, so the line is back. Every other line that went has a fix or an expected failure |
| f24071ce: `status.TestAlertsFireInPrometheus` damages its file after the start | As strict about alerts: every check and wait is unchanged, and `db verify` must still fail and name n3. "Healthy" and no alerts are now checked beside a sound file, so it no longer shows that a start leaves a file unread, or that damage from while the node was down is found later |

## Changes after a19715c7

Those that are not listed are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| aea13791: two tests of ended tokens became one table in `node` | Stricter. It fails if a late body is not judged again, or if leaders ignore the epoch or the floor. Its nodes share a process and its tokens are signed directly; the deleted test of real processes still passed. A row must end within the 30 s that a body may take: the longest took 14 s, with three runs under the race detector on one CPU |
| 1d1d7aef: reports beside a staged write | Stricter: the half with the restart excuses nothing, and the write and the rows are checked. The other half excuses only `NOT_APPLIED`, for a report that began before the filling's checkpoint or after the commit |
| b5378080: a silent store's short limit binds only the completion | As strict: the limit and the silence are unchanged, and it fails if the completion takes the ordinary client. The limit on the parts tested the machine |
| 99b356f0: shared openings | No step or assertion changed |
| 2513b77b, 3b788b4c: a stop beside a damaged file must end with an error | Outdated by [a fix](../bugs/stop-exits-0-beside-a-file-it-found-damaged.md), and stricter. The test of `host` and both former expected failures fail without their fixes |
| bbebf669: a leader is killed, not stopped, before `backup stop` | The old test was wrong: it passed three times of three without its fix, and the new one failed each time. With the fix the old one still passes |
| 9ed857dd: the migration after a rescued root has other SQL | Outdated by [a fix](../bugs/earlier-file-runs-after-a-later-one.md): the same SQL under a forgotten name now pauses, and another test requires that. As strict about ids: it fails without their floor |
| 2a2ae862: no cascade may follow a script that had no use for its `OFF` | Outdated by [a fix](../bugs/idle-off-of-a-script-is-forgotten.md), which names that cost. Five scripts that need their `OFF` took its place among the sound uses, and the expected failure is narrower |
| 2a2ae862: the cursor of many steps has another test | The old one counted no spooled rows, so it could not see the fix. The new one fails if small steps are not spooled, and passes with the old one's rows too |
| 6ab95a5a: `migrate --resume` is checked with `--json` | Strict enough: the plain warning comes from the same function, and is checked for a release |
| a82dc0f1: the test of disks below their reserve became an expected failure | Its fix was taken back, and [the bug](../bugs/full-disks-and-a-kill-leave-a-gap.md) stayed open until a second one, whose tests also cover the refused writes that the first had caused |

## Losses "by design"

Of the 13 in 0.1.0, nine have expected failures for what is left of them. The Go socket and FTS4's row id are fixed. A rescue that cannot fence is refused without `--lost-are-off`.
The cut-off cell is fixed but for a case that the README lists without a test. The test of [slow disks](../bugs/slow-disks-still-bring-elections.md) is too weak:
it shows a suspected cause and not the refusals, so its passing must not close that bug.

## Checkers

The allowances for a stale fork, a revoked `observe` token and databases without a majority belong to a check outside this repository, and were not judged here.
`test/independent` keeps the record of a failed run. It makes no forks; `backup.TestForkAndUndelete` wants the exact rows, though without faults.

In the simulator, rot or a removed file now excuses errors only until the node has replaced the directories that were struck. That ended the excuse in 73 of 176 cases
in 1,000 fresh seeds, and neither those nor the usual 2,000 failed. Its operator still ends waits after a storm, but [not in the failure that follows](simulator.md#four-checks-made-stricter).
It still has no SQL, keys, routing or directory, and rescues a database only once.

## What `make test` skips

| Test | Verdict |
|---|---|
| Large databases | Only the soak crashed a real node during a staged write. `large.TestAKillWhileAWriteIsStagedLeavesAllOrNothing` now does, on one node. Power losses among three remain the soak's |
| XFS | `make deps` installs `mkfs.xfs`, and two tests fill such disks. The third, under load, is still a soak; one run passed |
| The upgrade | `TestTheLastReleaseUpgradesNodeByNodeAndBack` runs in any full clone. Only `go install` is left to the soak |
| Random faults | The soaks stay out. `test/faults` and `TestPromises` are their short forms |
| The race detector in real nodes | Still a gap. Two tests of backup passed once with such a build in `FLOTILLA_TEST_BINARY` |
