# A key cannot see all that its work does

Status: open

**Found by.** The author of the other fixes of keys.

**How it showed.** Two ways, both in programs that do not follow the guide.

- Work has two transactions under one key, and its process dies between them. A repeat is told that it is done. Had it lived, it and each repeat would have been told "partly applied". Work that records a failure and raises before it has begun its own transaction looks the same: the record was its one write.
- Work hands its write to a Python thread or to a queue that drops the async context, or in Go does not pass the context on. The write has no key, and a repeat applies it again. `once` then fails and names that cause, and so do `withKey` and `with_key` unless the work has made another call. Go's `WithKey` does not.

**Cause.** The key travels in the language's context, and a client learns of a write only when that is made.

**Why it is open.** A process that dies after its only transaction has sent the same bytes as one that dies before its second. A record of "finished" would tell them apart only by leaving every sound job that is killed after its commit unknown for a day.
A write with no context looks like that of any other request. Refusing all such writes while a key is waiting would stop every server that has threads.

**Test.** `drivers.TestAKeyCannotSeeAllOfItsWork`.
