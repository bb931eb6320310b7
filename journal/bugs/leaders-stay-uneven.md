# Leaders stayed uneven after the load had evened out

Status: fixed

**How it showed.** `elastic.TestADeadNodeIsReplaced` failed once on a crowded machine. For two minutes the returned node led 34 of 200 databases and the others 41 or 42, although it had the least load too.

**Cause.** A busy database is handed over for the sake of the count only if the loads allow that. A keeper that finds nothing to do does not look again until its situation changes,
and the load was left out of that, since it always does. So one look at a bad moment was the last. We found this by reading, and the simulation showed it in ten runs of ten.
The failed run did not log its decisions, so it is only consistent with this cause. So is the rare failure of `TestGrowAndShrink`, which waits for the same evenness.

**Fix.** A node that has load and leads too many looks again every 5 s, unless its cell is busy and a node short. To look in every round would cost a scan of its groups each time.

**Test.** `simulation.TestLeadersEvenOutOnceAHotDatabaseHasCooled`. Run side by side on a crowded machine, the unchanged process test failed once in 13 runs of the old build,
and took 57 s in another. The new one passed 40 of 40, in 9 to 26 s.

**Found by.** `make test`.
