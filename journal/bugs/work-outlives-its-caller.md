# A node worked off calls whose clients had given up

Status: fixed

**Found by.** The tester of overload, and the review of 0.2.0.

**How it showed.** A client with a short timeout left its report running for up to 30 s, in one of the few places, and sent it again. Writes and `BEGIN`s that nobody waited for kept their turns in a database's line.

**Cause.** Nothing told a call that its connection had closed.

**Fix.** A call has a flag, which the node that has the client sets (`database/gone.go`). That node names such calls in the inquiries that it sends every 250 ms anyway, from cluster version 5 on.
The leader refuses one when its turn comes, and ends a read where it stands. Only the leader says "not applied", so that stays proof.

A write that has begun goes on, or a client whose timeout is too short for it would never get it done under its key. So does the next step of a transaction.
A client may close its half of a connection as soon as it has sent, and still read. So a close within 250 ms of the request drops nothing.

**Tests.** `database.TestWorkWhoseCallerHasGoneIsDropped`, `route.TestALeaderLearnsThatAForwardedCallsClientHasGone`, `api.TestACallIsGoneOnceItsClientHangsUp`.

**Cost.** One small allocation for each forwarded call. A client that sends a write and hangs up later than that, without its answer, can now lose it; it never had a promise.
