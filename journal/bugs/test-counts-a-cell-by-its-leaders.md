# A test of status failed once, since it counted a cell's databases by their leaders

Status: fixed

**Found by.** CI, on a very busy machine.

**How it showed.** `status.TestTheDatabasesOfASilentCellAreCounted` took 94 of 200 databases for lost, while the other cell led 105.

**Cause.** It read the leaders once, at a moment when one database counted under none.

**Fix.** Before the fault, it waits until the leaders add up. The fault and the checks are the same.

**Test.** That one.
