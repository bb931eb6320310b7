# A brief refusal ends a socket's stream, with an unknown outcome

Status: fixed

**Found by.** A tester of the fix for [unread refusals](unread-refusals-kill-a-node.md).

**How it showed.** A database's budget was full of unread results, and it had no majority. Of 300 writes on one socket, none of which ran, 158 got
`OUTCOME_UNKNOWN` and 89 `STREAM_CLOSED`, as did all later requests of that stream. Over HTTP, a call of three requests on a stream with 12 KB of stored SQL got one result.
With room in the budget all got `NOT_APPLIED`.

**Cause.** A refusal that found no room had only the first request's error, even if it was the baton that made it large. A socket, which puts its waiting requests
into one call, took that for an answer that it could not read.

**Fix.** Such a refusal has the first 16 errors, and a socket gives the same error to the remaining requests.

**Test.** `api.TestASocketOutlivesABriefRefusal`, `admission.TestACallOfFewRequestsIsRefusedInFullHoweverLargeItsBaton`.

**Cost.** None.
