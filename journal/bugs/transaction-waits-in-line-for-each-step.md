# Beside other work in an overload, a transaction waited in line for each of its steps

Status: fixed

**Found by.** An engineer, who traced [the mix of loads](../measurements/overloads-that-end.md).

**How it showed.** In a burst of five kinds of load, transactions got 19% of their share, and those that committed took 13 to 26 s.

**Cause.** Each database may always have one call, so with 280 of them busy, some with turns of 40 ms, a call spent about a second at its node. A transaction held its lock through three such waits,
so each of 240 databases committed once in three seconds. Admission put finishing before beginning, and the line of turns did not.

**Fix.** Once that line is 100 ms long, a database with an open transaction goes ahead, for up to four turns after each that it has waited for. Those turns do not count as prompt, or they would hide the shortage of CPU.
The bound is each database's, so one that keeps a transaction open and floods gets five turns for another's one, and starves nobody. With a shorter line nothing changes.

**Gain.** In two pairs of runs, transactions got 65% of their share for 19%, and 152% for 61%. Batches got no less.

**Test.** `scheduler.TestATransactionGoesAheadOfALongLineForAFewTurns`.
