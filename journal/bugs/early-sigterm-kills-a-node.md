# SIGTERM within milliseconds of a node's start kills it

Status: open

**How it showed.** In recorded runs, SIGTERM as early as 1 ms after the start ended a node by the signal, with neither exit code 0 nor 75.
SIGUSR1 has the same gap, but Go's runtime drops it until a handler is set. Sent 1 to 30 ms after the start, on two busy CPUs, it killed 5 nodes of 21, and the other 16 ran on.

**Cause.** `main` sets its handlers only after Go's runtime has started and `tuneProcess` has executed the program again. The data directory is not open by then. Setting them sooner would narrow the gap, but not close it.

**What was tried.** The handlers were set straight after that second start, before the heap is tuned. Of 32 nodes that were signalled 24 to 69 ms after their start, on three CPUs of a busy machine, 28 died of it, against 29 before.
Nearly all of the gap is Go's two starts, so that was not kept.

**Why no fix is possible.** `execve` resets every handler, and a process can be signalled from then on, before its first instruction. Only its parent can have the signal blocked or ignored by then.
A static program whose first system call blocks SIGTERM, and whose second exits with 75, was started and signalled as the test does it. It died of the signal in 396 runs of 1,000.
Such an end is never taken for exit 0, and no file has been touched.

**Test.** `cli.TestSIGTERMRightAfterTheStartGivesAnExitCode`, which is expected to fail unless the handlers win the race.

**Found by.** The testers who recorded histories.
