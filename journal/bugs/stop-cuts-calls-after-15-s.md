# A stop leaves calls unanswered that take over 15 s

Status: fixed

**Found by.** The tester who records clients' requests, once. The tester of the last fixes traced it.

**How it shows.** After SIGTERM or SIGUSR1, a call that is still running or queued 15 s later has its connection closed. One such write committed afterwards, so its outcome is unknown. `flotilla help serve` says that accepted requests are finished. 0.1.0 has the same limit.

**Cause.** `requestLimit` in `internal/node` is shorter than a call's own limit of 30 s.

**Fix.** After 15 s a stop goes on waiting only while SQL calls are in flight, for 55 s in all. A client that is merely slow to send or read still holds it up for 15 s at most.

**Test.** `faults.TestAStopAnswersACallThatUsesAllOfItsTime`.

**Cost.** Such a stop takes longer. The files in `deploy/` allow 120 s.
