# `/metrics` took over a second whenever the cluster's verdict was slow

Status: fixed

**Found by.** [The table of overloads](../measurements/overloads-that-end.md), in which scrapes took 1.008, 1.06 and 1.4 s.

**Cause.** At the root's nodes a scrape asks for a new verdict, and waited a second for it even with a recent one in hand. An overload or a dead cell makes verdicts slower than that.

**Fix.** It waits a quarter of a second. With no recent verdict, as just after a start, it still waits up to 3 s: otherwise the series would have gaps at the usual 15 s between scrapes, and each gap restarts an alert's clock.

**Test.** `simulation.TestAScrapeHardlyWaitsWhileItHasARecentVerdict`.
