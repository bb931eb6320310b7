# While a cell was down, its tenants' calls and sign-ups held up those of the other cells

Status: fixed

**Found by.** The tester of cells.

**How it showed.** With 400 calls a second to 1,200 databases of a dead cell, every first call to a new database of the healthy one got `NOT_APPLIED` after 3 s.
With six sign-ups a second for the dead cell, one for the healthy cell took 5 s, then 9, 14 and 19.

**Cause.** All lookups shared 512 workers, and all creations 32 places. One for the dead cell keeps its place for 3 or 10 s.

**Fix.** No queue is shared between cells. Each has its own lookups. Creations, imports, forks and undeletes take their places from `work.Shares`, in which a cell must leave as many free as it holds.
When a reservation finds its shard out of reach, those that wait behind it for the same cell are refused with it, so their wait does not grow either.

**Tests.** `route.TestLookupsInACellThatIsDownHoldUpNoOthers`, `work.TestOwnersThatAreStuckLeaveSlotsToTheRest` and `simulation.TestCreationsInACellThatIsDownHoldUpNoOthers`.

**Cost.** A node that creates in several cells at once may run up to twice as many creations and imports.
