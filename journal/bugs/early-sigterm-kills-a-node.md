# SIGTERM within milliseconds of a node's start kills it

Status: open

**How it showed.** In recorded runs, SIGTERM as early as 1 ms after the start ended a node by the signal, with neither exit code 0 nor 75.

**Cause.** `main` sets its handlers only after Go's runtime has started and `tuneProcess` has executed the program again. The data directory is not open by then. Setting them sooner would narrow the gap, but not close it.

**Test.** `cli.TestSIGTERMRightAfterTheStartGivesAnExitCode`, which is expected to fail unless the handlers win the race.

**Found by.** The testers who recorded histories.
