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

**Test.** `route.TestACancelledCallDoesNotRunAtTheNextLeader`.

**Found by.** The outside check of the promises.
