# After a short outage, fixed workers' transactions failed for good

Status: fixed, and never released

**Found by.** A tester of overload, on the first form of [the budget for retries](../decisions/retry-budget.md).

**How it showed.** 200 workers ran transactions on one database, and slept for a second after an error. Beside them went five writes a second to another. After an outage of 7 s, 70% of the transactions
"gave up early", for as long as the program ran, in Go and TypeScript. The clients before the budget had no failure.

**Cause.** The outage spent the budget. The workers' line took 4 s, so most gave up, came back and were counted as held up again. The client's own refusals were its evidence that calls piled up.
That risk had been seen in the design, and wrongly taken to need workers that start over several seconds.

**Fix.** A line for the write lock sheds only if its length has grown in four different seconds, which that of fixed workers does not. And a spent budget lapses after a minute, so that it is judged without its own effects.
The tester's program now has no failure in either language.

**Tests.** `flotilla.TestFixedWorkersKeepTheirLineWhateverSpendsTheBudget` and `flotilla.TestCallsThatGiveUpDoNotKeepTheBudgetSpent`.

**Cost.** In an overload of over a minute, the backlog grows unchecked for 4 s in each. If the overload ends just then, that backlog is served and not shed.
Fixed workers whom the nodes themselves refuse can still fail for up to a minute, if something else has spent the budget.
