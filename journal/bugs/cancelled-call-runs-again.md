# A cancelled call ran again at the next leader

Status: fixed

**How it showed.** `query cancel` answered 200, and the write committed all the same, in 3 of 16 tries whose leader was killed just afterwards, or was cut off already.

**Cause.** Only the leader knew of the cancellation. The node that had taken the call never got the error, learnt that nothing was applied, and sent it to the next leader.

| Option | Why not |
|---|---|
| Commit the cancellation before answering | A call without a key or ticket has no name to record it under, and the repeat may have begun by then |
| Tell every node to drop calls with that body | One dead node would leave every cancellation in doubt |

**Fix.** Before it stops the call, the leader has its sender make this attempt the last, through the relay if there was one (`route/final.go`). If the sender cannot be reached,
or has given the attempt up, the call is stopped and the operator gets `OUTCOME_UNKNOWN`.

**That was not enough.** The sender's promise covers only the attempts that it has yet to make.

- If the leader died before it had committed the error under the call's key, the client got `OUTCOME_UNKNOWN`, and its own repeat committed: 2 of 45 cancels.
- An earlier attempt with that key could be in doubt, and have committed. The client was told so rightly, but the operator got 200.
- Found by reading: a call inside a transaction was never made the last, although it can end its transaction and write after that. And a large write ignored a cancel that came just after its last look.

**The rule now** (`database/cancel.go`) is that a cancel waits for the answer to the attempt that it has stopped. With a key, it succeeds only if that answer is its own error, committed under the key, which then answers every
attempt, earlier or later. Without one, the error must have been confirmed by a majority, and the sender must have promised. Anything else is `OUTCOME_UNKNOWN`. It costs a cancel one commit.
A client that sends the same SQL again without a key makes a new call, which no server can tell from another.

**Tests.** `route.TestACancelledCallDoesNotRunAtTheNextLeader`, and those of `database/cancel_test.go`. The large write's window of a few instructions has none.

**Found by.** The outside check of the promises.
