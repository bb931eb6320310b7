# The simulator wanted a warning before the failed call had returned

Status: fixed

**Found by.** The simulator, in seed 9300156. A tester of the fix for [a full log](full-log-leaves-no-witness.md) judged it.

**How it showed.** For half a millisecond a node could not open one file. Its callers got the error, and the fault was over before the node's next tick. Six seconds
later another fault failed a read, and the simulator blamed the node for its silence from within that read. Left to run, the node warns 47 ms later.

**Cause.** The check wants a warning once a process has had over ten failed calls, the first of them over five seconds ago. It took two short faults for one long one.

**Fix.** The same calls ask for the same warning (`sim/failure.go`). But if the fault that is met is less than 250 ms old to the process, the verdict waits until it is that old.
The warning is then owed even if the fault is over. One lasting fault is judged at the same moment as before.

**Test.** `sim.TestSilenceIsJudgedOnceTheNodeCouldHaveSpoken`, and the seed. With the planted bug "upkeep fails in silence", the same 4 of the first 1,000 seeds fail under both checks.

**Cost.** A process that warns or ends within those 250 ms is no longer blamed. No seed that passed plays differently.
