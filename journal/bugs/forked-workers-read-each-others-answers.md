# Under uWSGI, Python workers read each other's answers

Status: fixed

**Found by.** The tester of the drivers.

**How it showed.** Four workers, after one query at start-up. Of 1,600 requests, up to 56 got another firm's row, and about as many were told of a write that was not there, or of an error for one that was.

**Cause.** The pool of sockets was emptied only by `os.register_at_fork`. uWSGI forks in C and runs no such hook, so all workers had the same idle socket. Nothing tied an answer to its request.

**Fix.** Each call compares the process id, and a new process drops the sockets, the lock and the probes. So does each read of a streamed result. All three clients also send a `Flotilla-Echo` that differs each time, and take an answer with another for none.
`X-Request-Id` would have worked with older nodes, but proxies replace it.

**Test.** `test_a_process_that_is_forked_in_c_drops_its_parents_socket`; `test_an_answer_to_another_request_is_none` and its likes in Go and TypeScript; `api.TestAnAnswerNamesItsRequestAndACallForAnotherClusterIsRefused`.

**Cost.** Up to 90 bytes more in a request and its answer together with the cluster's name, and a call of `getpid`.
