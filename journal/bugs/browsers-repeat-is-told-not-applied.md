# A browser's write committed, and its page was told NOT_APPLIED

Status: fixed

Also: browsers-results-fill-the-database.

**Found by** the tester of clients, on [the fix for browsers' repeats](web-client-applies-one-write-twice.md).

**How it showed.** A connection broke at the answer, and the browser repeated the call at a node that was cut off. With no fault, 101 small writes that each read 200 KB filled a database of 20 MiB.

**Cause.** The key in a browser's URL was treated like one that its client had chosen. A refusal then speaks of one attempt, and the whole result is stored for ten minutes.

**Fix.** A refusal under such a key is `OUTCOME_UNKNOWN`, and a 401 says that an earlier attempt may have been applied. A result is kept only if it is at most 4 KiB larger than its call.

**Test.** `TestWhatABrowserMayHaveRepeatedIsNotToldThatItNeverRan` and `TestWhatABrowserReadsBesideAWriteIsNotStored`.

**Cost.** A page needs an `Idempotency-Key` of its own to retry a write blindly. The hidden repeat of a call with a large result gets `IDEMPOTENCY_EXPIRED`.
