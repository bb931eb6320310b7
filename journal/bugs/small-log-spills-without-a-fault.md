# Large writes can take a small log past its limit, with no fault

Status: open

**Found by.** The outside check of the promises.

**How it shows.** It is what is left of [spills in a healthy cluster](sound-followers-spill.md). Under `--log-limit 16MiB`, one client's writes of 900 KB
took a follower's `log/` to between 17.7 and 19.5 MiB in three of five runs. Writes of 3 MB still spill as they did. Nothing is lost, and the files go within seconds.

**Cause.** A write of over an eighth of the limit is spilled without a wait for its commit. So is any after a second, which a follower reaches if it has
fallen behind with a full log: it needs room for the entries that would tell it of the commit.

**What was tried.** Waiting for the large writes too kept the log at 18 MiB under those of 3 MB. But it had small writes refused behind a large one, in 6 of 100 runs of
`sim.TestALargeWriteHoldsUpNoSmallOnesWhileAFollowerIsOutrun`, and in none without. A follower that never spilled would hold up all the other databases on its node.
Telling followers at once of a large write's commit left the test failing in ten takes of ten. Probably several such writes are under way side by side there, so each is half written while the others go round the log.
Telling them at once, and also waiting until the log is tight, left it failing in thirty takes of thirty.

**Test.** `sim.TestLargeWritesAreNotSpilledWithoutAFault`, which is expected to fail, shows the first case.
