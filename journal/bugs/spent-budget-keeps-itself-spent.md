# After a short outage, fixed workers' transactions failed for good

Status: fixed, and never released

**Found by.** A tester of overload, on the first form of [the budget for retries](../decisions/retry-budget.md).

**How it showed.** 200 workers ran transactions on one database, and slept for a second after an error. Beside them went five writes a second to another. After an outage of 7 s, 70% of the transactions
"gave up early", for as long as the program ran, in Go and TypeScript. The clients before the budget had no failure.

**Cause.** The outage spent the budget. The workers' line took 4 s, so most gave up, came back and were counted as held up again. The client's own refusals were its evidence that calls piled up.
That risk had been seen in the design, and wrongly taken to need workers that start over several seconds.

**Fix.** A line for the write lock sheds only if its length has grown in four different seconds, which that of fixed workers does not. And a spent budget lapses after a minute, so that it is judged without its own effects.
The tester's program then had no failure in either language.

**That was not enough.** 60 workers of reports, whom the nodes themselves refuse, still lost 30 to 60% of their calls until the budget lapsed. So an outage now spends nothing:
its calls are counted apart, and only those that join a pile of four seconds are over budget. A worker's call is in the pile from the start, and its next comes after the outage.
And after a burst, calls that are held up at under half the rate that spent the budget no longer keep it so.

| Those 60 workers, on crowded CPUs, from the nodes' return until second 60 | Served | Failed |
|---|---|---|
| Before | 937 | 499 |
| After | 408 | 0 |

The runs had different shares of the CPUs: in their first 10 s, 96 and 53 were served. A second run after the fix had no failure either.

**Tests.** `flotilla.TestFixedWorkersKeepTheirLineWhateverSpendsTheBudget`, `flotilla.TestFixedWorkersThatANodeRefusesLoseNoCallToAnOutage`, `flotilla.TestCallsThatGiveUpDoNotKeepTheBudgetSpent`,
and a case of `drivers.TestTheBudgetOfAllClients`. `flotilla.TestTheBacklogOfAnOutageIsShed` has the other side.

**Cost.** In an overload of over a minute, the backlog grows unchecked for 4 s in each. If the overload ends just then, that backlog is served and not shed.
The calls of an outage's first four seconds are served and not shed. A worker that starts later in it, beside a stream of calls, loses its first call if overload then holds that for 3 s.
[A small burst beside such workers](workers-prolong-a-small-burst.md) is still open.
