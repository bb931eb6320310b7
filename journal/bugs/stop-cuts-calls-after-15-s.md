# A stop leaves calls unanswered that take over 15 s

Status: open

**Found by.** The tester who records clients' requests, once. The tester of the last fixes traced it.

**How it shows.** After SIGTERM or SIGUSR1, a call that is still running or queued 15 s later has its connection closed. One such write committed afterwards, so its outcome is unknown. `flotilla help serve` says that accepted requests are finished. 0.1.0 has the same limit.

**Cause.** `requestLimit` in `internal/node` is shorter than a call's own limit of 30 s.

**Left to try.** Wait for each call's own limit, or answer it before the connection closes. Neither was attempted.

**Test.** `faults.TestAStopAnswersACallThatUsesAllOfItsTime`, expected to fail.
