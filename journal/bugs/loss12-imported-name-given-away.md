# After a rescue of the directory, an imported database's name was given to a new one

Status: fixed

**How it showed.** The survivor of a part of the directory had the name as reserved, but not as published. A `PUT` then made
an empty database, and the real one was set aside.

**Cause.** A node reported that all its databases were listed if their rows had the right group, in whatever state.

**Fix.** A replica that is in use counts as listed only if its row is live.

**Test.** `simulation.TestANameThatIsOnlyReservedDoesNotCountAsListed`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
