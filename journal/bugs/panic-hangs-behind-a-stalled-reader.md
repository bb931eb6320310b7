# A panic in the scheduler or the router hung a node whose log was not read

Status: fixed

**Found by.** It was a known issue. No real panic there is known.

**How it showed.** With a planted panic and a full pipe for standard error, the process never ended, so nothing would have restarted it.

**Cause.** Go's runtime stops every goroutine, and then waits until it has written the trace.

**Fix.** The scheduler's workers, and the router's sweep and receiver, write the trace themselves, and exit with 2 after a second at most (`logging.ExitOnPanic`).

[The process still ends](panic-in-the-router-ends-the-node.md).

**Test.** `route.TestAPanicEndsTheProcessBehindAStalledReader`.

**Cost.** `GOTRACEBACK` has no say in those traces.
