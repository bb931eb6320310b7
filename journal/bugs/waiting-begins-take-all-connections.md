# After a burst of transactions, or an outage, none committed any more

Status: fixed

**Found by.** The tester of overload.

**How it showed.** One node got 3,000 transactions a second for 8 s, where it holds 780, and then 300 again. A hundred seconds later none committed, the node idled, and `/metrics` did not answer.
Three nodes that had all been away for 40 s under 900 a second ended the same way.

**Cause.** Each `BEGIN` that waits for the write lock holds a connection, for up to 15 s. They took all 10,000. The lock's holder then had no connection for its next statement, was rolled back after 5 s, and started over.

**Fix.** Finishing goes before beginning, at both ends.

- The Go and TypeScript clients send a database at most four `BEGIN`s that take the lock at once. The rest wait in the client, in order and within their timeout.
- Calls over HTTP get half of a node's connections, and each database must leave as many of those as it holds. Beyond that they get `NOT_APPLIED`, unless they are a step of an open transaction.
  That is judged at the node that has the connection, since waiters at any number of leaders add up there.
- Such a step also passes the router's limit on calls, and the leader's on its lag.

**A wrong guess** was that the node's share would do alone. With it, the same burst still ended with no commit and all connections taken. Some 20,000 refused callers each came back within 0.4 s, on new connections,
and the lock's holder waited among those in the kernel's backlog, where the node cannot tell it from them. So the share keeps a node reachable beside callers that do not retry at once, and a client without such a line can still starve its own transactions.

| One CPU for each node | Before | The node's share alone | With the client's line |
|---|---|---|---|
| Commits a second, from 72 to 102 s after the burst, of 300 | 0 | 0 | 300 |
| The same from 70 to 97 s after the outage, of 900 | 0 | not run | 887 |

The run in the middle shared its CPUs with other tests. In the last column the backlog drained at 500 to 730 a second, in about 65 s, and no transaction failed.

**Tests.** `route.TestCallsThatWaitLeaveConnectionsToTheTransactionsThatTheyWaitFor`, and `flotilla.TestOnlyAFewBeginsWaitAtANode` in the Go client.

**Cost.** A node refuses calls when half of its connections wait, where it used to leave new ones in the backlog once all did.
