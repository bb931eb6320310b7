# Deno, Bun and browsers could still apply a write twice

Status: fixed for every runtime that a node can recognise

Also: bun-repeats-a-write, browser-repeats-a-write-after-a-failed-script, browsers-own-key-is-told-not-applied.

**Found by** the reader of the project's own documents (Deno), and the tester of clients.

**How it showed.** After one broken connection, a write was applied twice and told success: on Deno with a `User-Agent` of its own, on Bun up to 1.3.11, and in a browser whose last script had failed.
A page that sent its own key was told `NOT_APPLIED` of a write that had committed.

**Causes.** Such runtimes send a `POST` again unasked, so their writes are [redirected to a key](web-client-applies-one-write-twice.md). Only some were recognised, by `User-Agent` alone.
A stream whose transaction had ended counted as within one, though it takes a whole new one. And only a key from the redirect made a refusal speak of a possible earlier attempt.

**Fix.** Deno is known by its `Accept-Language: *` without a `Sec-Fetch-Mode`, and Bun counts as safe only from 1.3.14. A call that starts over with a whole transaction gets a key at any URL, from cluster version 5.
Any keyed call of such a runtime is refused with `OUTCOME_UNKNOWN`.

To redirect every agent that is not known to be safe would stop `curl` and Python's `urllib` and `httpx`, which do not follow a 307 by default.
So an early Bun with a `User-Agent` of its own is not recognised: its other headers are those of clients that do not follow. Our own client sends keys.

**Tests.** `api/once_test.go`. The headers of Deno and Node.js were looked at with the real programs.

**Cost.** Those runtimes' calls leave the fast path.
