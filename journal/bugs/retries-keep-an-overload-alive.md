# Our clients' backlog kept a cluster overloaded long after a burst or an outage

Status: fixed

**Found by.** The tester of overload, and then `test/healing` at full length.

**How it showed.** Three nodes of one CPU got five times what they hold for 30 s, and then half of it.

| Load | 30 s after the burst | Why |
|---|---|---|
| Transactions | None of the new ones had committed | 100,000 waited in the client's lines for the write lock, each for up to a minute |
| Reports, rows of 4 MiB | Under one a second was served, of 10 and 13 | Each refusal was repeated within 0.4 s, with its body |
| Batches | 95 of 38,636 new ones had succeeded, with the budget but no bound on calls under way | The Go client opened a connection for each call, and refusals took 4 s |
| A dead cell | The client ran out of its 20,000 descriptors | Each call to the dead cell waited at a node that was well, and sent another beside itself every few seconds |

**Cause.** Nothing related a client's attempts, connections or backlog to what the cluster served.

**Fix.** [A budget](../decisions/retry-budget.md), by one rule in all three clients.

**Tests.** `drivers.TestTheBudgetOfAllClients`, `flotilla.TestRetriesEndWithTheBurst`, `flotilla.TestOnlySoManyCallsWaitAtTheNodesAndEachDatabaseHasItsOwn` and `healing.TestTheClusterHeals`.

**Cost.** Calls that keep piling up now fail early. [The measurements](../measurements/overloads-that-end.md) have the rest.
