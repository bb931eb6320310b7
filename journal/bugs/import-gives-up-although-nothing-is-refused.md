# An import lost most of its calls, although no node refused any

Status: fixed, and never released

**Found by.** A check of [the budget for retries](../decisions/retry-budget.md) against the clients of 0.2.

**How it showed.** A loop started small writes to one database evenly over 10 s, on three nodes with crowded CPUs. Each cell is one run, and the share of CPU differed severalfold between runs, so the times say little.

| Calls that failed, and the slowest | 0.2 | Before the fix | With only a bound on the backlog | After |
|---|---|---|---|---|
| TypeScript, 30,000 | None, 14 s | 19,727, 13 s | 18,600, 23 s | Not run |
| TypeScript, 50,000 | None, 38 s | 27,052, 44 s | 36,345, 37 s | None, 48 s |
| Go, 50,000 | One, 60 s | None, 2.5 s | Not run | Not run |
| Go, 100,000 | Not run | 59,663, 12 s | None, 37 s | None, 21 s |

In four further runs of the first row, the nodes kept up or nearly so, and nothing failed. The Go client's run with 59,663 failures had no refusal from a node. The two later ones had some, and still finished.

**Cause.** The calls piled up in the client's own line, behind 20 or 1,028 that were being served, and four seconds of that spent the budget. Python has no such line.

**Fix.** A wait for a turn to be sent spends the budget only after 15 s, and with over 30 s of work waiting. A node's refusal, or a wait for the write lock, brings back the four seconds.
The bound on the backlog came first, and failed by itself: a program that is busy starting calls serves few, so its backlog seems far longer than it is.

**Tests.** `flotilla.TestABacklogThatNoNodeRefusesIsShedOnlyIfItIsLong`, and a case of `drivers.TestTheBudgetOfAllClients`.

**Cost.** A shorter burst that no node refuses is served and not shed, and its client's new calls wait behind it.
A loop that starts *transactions* faster than they commit still loses some after four seconds. Nodes refuse none in a burst of those, so nothing else would end it.
