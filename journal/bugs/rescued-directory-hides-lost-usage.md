# After a rescue of the directory, usage lacked whole days and did not say so

Status: fixed

**Found by.** The fixer of the control plane, from the code. The fixer of backup showed it in the simulator.

**How it showed.** One of three nodes was away for some days, and the other two were lost. After the rescue, a report for one of those days had no calls, and no `"incomplete"`.

**Cause.** Usage is only in the directory, which went on from the stale copy. Nodes mark only the days on which they saw another die.

**Fix.** A rescue marks every day that a report can cover, in the part of the directory that it rebuilds, before the topology names that.
To mark only the days since the copy's last would be a guess: a node that returns writes its counts and its losses of earlier days.

**Test.** `simulation.TestUsageNamesTheDaysThatARescuedDirectoryMayLack`.

**Cost.** Days up to the rescue are called incomplete although most are whole, also those from before the cluster began. The lost counts stay lost.
