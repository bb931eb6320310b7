# A copy that took long to make outlived its database

Status: fixed

**Found by.** A tester of the fix for [the last write of a fork](last-write-of-a-fork-is-overwritten.md).

**How it showed.** The last node back from a power loss took 7 s to set a copy of a large database aside, and the database was deleted meanwhile.
The copy stayed, with the customer's data, a warning in status, and a node that could not be removed. That showed with real processes.

**Cause.** A node that had no copies looked for some only after a sweep, 4 s after it or a peer had returned. One that was finished later was
not looked at until the next sweep, which in a sound cluster never comes.

**Fix.** Such a node looks once a minute (`cluster/setaside`).

**Test.** `simulation.TestACopyThatIsFinishedLateGoesWithItsDatabase`.

**Cost.** One look at a list in memory each minute.
