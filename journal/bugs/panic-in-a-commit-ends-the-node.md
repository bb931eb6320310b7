# A panic in a turn's commit ended the process

Status: fixed

**How it showed.** By reading, and with planted panics. No real one is known. Had some write made the encoder of deltas panic, it would
have ended one leader after another as its client retried.

**Cause.** [Only the handling of one call was guarded](crash2-panic-in-a-call.md). Not guarded were the rest of a turn, the release of its replies, a
reader's work around its SQL, a call at a follower, the router's look at a `COMMIT`, a write's request for memory, and the goroutines
of a WebSocket's streams.

**Fix.** All of these recover. A turn that panics before it has proposed anything answers `NOT_APPLIED`, so that no node sends its calls on
to the same bug, and gives up its head. A call whose outcome the panic may hide gets `OUTCOME_UNKNOWN`. A WebSocket's stream is closed,
and its other streams go on. An encoder that has panicked is not used again: it still held its edits, which would have gone into
the next delta of any database. A panic in the scheduler's own bookkeeping, or the router's, still ends the process. Those run no
SQL and decode no call.

**Test.** `database.TestAPanicInATurnsCommitRefusesItsCalls`, `TestAPanicAroundACallEndsNoProcess` and `api.TestAPanicEndsOnlyItsStream`.

**Cost.** The calls that share a turn with one that makes its commit panic are refused too. A few more deferred calls for each call, which
was not measured.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
