# After one slow transaction, two thirds of a database's transactions failed for as long as they kept coming

Status: fixed

**Found by.** The tester of overload.

**How it showed.** Ten transactions a second, each with a deadline of a second. Another kept the lock for 2 s. Ninety seconds later, 200 of 300 still missed their deadline.

**Cause.** A `BEGIN` whose client had given up still got the lock, and kept it until it timed out. Meanwhile more clients gave up.

**Fix.** The node that has the client's connection sees that it is closed when the answer comes. If that answer has begun a transaction, it closes the stream at once.
To cancel the waiting call at its leader would save a round trip, but needs a new message, and would miss a `BEGIN` that has just got the lock.

A client may close its half of a connection and still read. So this is done only for a call that has lasted 100 ms. Such a client that has had to wait is told that its transaction is lost.

**Test.** `api.TestATransactionThatIsBegunForAClientThatHasGoneIsRolledBack`.

**Cost.** None for a client that stays. A proxy that keeps its own connection open hides the client's end, and the timeouts then work as before.
