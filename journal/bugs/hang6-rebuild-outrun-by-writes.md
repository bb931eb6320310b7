# A database that is written faster than it can be copied is never rebuilt

Status: fixed

**How it showed.** A node died while one database was written at 40 MB a second. Its third replica was never rebuilt,
nor were those of the other databases with the same leader, while status said "about 2 s left". Over a link of 25 MB a
second, writes of 10 MB a second were enough.

**Cause.** A replica that is sent a file also needs the entries written meanwhile. When those had left the log and the
32 MiB kept for this, or were more than the file, the copy started again, to fail in the same way. That one move held
the leader's whole budget for repair (`cluster/keeper`). And once the leader sent from memory while the follower
still pulled, each piece made Raft ignore the append that it overlapped and reject the 8 MiB behind that, until the link
carried little else.

**Fix.** The leader judges each follower that pulls (`replica/catchup/retention.go`). One that has all it lacked at
first must lack at most half as much, and must not need the file again. If not, the database takes only half as many
bytes as the follower pulls, and no more during a copy than memory can keep, until the follower is level. Status names
the database. The bytes of a move count against the budget for 10 s only. A follower cuts an append down to what
follows its commit index (`multiraft/step.go`).

At first the hold outlasted a replica that got nowhere, if the group had gone to sleep and clients kept trying: a refused write
wakes nobody. A leader that refuses writes now looks again every second (`sim.TestWritesResumeThoughTheGroupSleptWhileTheyWereHeld`).

**Test.** `sim.TestADatabaseIsCopiedHoweverFastItIsWritten`, `sim.TestALargeDatabaseIsCopiedHoweverFastItIsWritten`,
`keeper.TestAMoveThatNeverEndsLetsOthersStart`, `sim.TestAnAppendFromBeforeTheCommitIsNotWasted`.

**Cost.** Availability: such a database refuses most of its writes while it is copied, and again whenever a follower
that is too slow for it falls behind. The first copy is still wasted, and the time left in status counts only the copy
under way. Large moves overlap after 10 s, up to the bound on their number.

**Found by.** The search for bugs in 31ebb87.
