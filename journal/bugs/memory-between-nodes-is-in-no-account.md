# Calls and replies between nodes, and copies of calls, were in no account

Status: fixed

**Found by** the tester of overload, and by reading the way from the socket to SQLite.

**How it showed.** No node was killed by these alone. Seven idle transactions that had each computed 30 MB counted for 267 MiB, and an eighth was refused.

| Cause | Fix |
|---|---|
| A leader or a relay kept another node's large call without a loan | It borrows, or answers `NOT_APPLIED` |
| Each peer had 80 MiB of large messages on their way out, and as much on their way in | They are booked to their database, whose further results are then refused before they commit. A node that is out of memory drops those that arrive |
| A socket kept a request's frame beside the call that it made of it, and HTTP a body beside its signed copy | The first is let go |
| The native client's workaround decoded all rows of a response to find its error | It leaves them as JSON |
| A response could have as much again of unused buffer | It is trimmed to a quarter more |
| Any number of imports were checked at once | Sixteen for each worker are, and the wait is off their clock |
| An open transaction stayed charged for its peak | After each call it gives back what it has freed |

**Test.** `route.TestAnotherNodesLargeCallIsBorrowed`, `transport.TestLargeMessagesAreInTheNodesAccount`, `api.TestALargeCallIsHeldOnce` and
`database.TestAnOpenTransactionIsNotChargedForItsPeak`. The other three have none.

**Cost.** A leader that is short of memory refuses a large call at once, where the node with the client would have had it wait 5 s.
