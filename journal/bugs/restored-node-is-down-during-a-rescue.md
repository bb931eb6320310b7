# A restored node that was down during a rescue could undo a revocation for a moment

Status: fixed

**Found by.** A tester of the fix for [rescues that end a wait](rescue-that-ends-a-wait-undoes-revocations.md).

**How it showed.** Of six nodes, A, B and C had a database. C was away, and A cut off from all but B and one more, when its tokens were revoked. Those two were then lost, and A restored
from an older copy. While A was still down, another database was rescued with both named as lost. A started and did not wait, and the revoked token wrote for 0.3 to 1.3 s,
in four tries of four. Nothing warned the operator. With A started before the rescue, all tokens were revoked and none wrote.

**Cause.** All tokens are revoked only if a node says that it waits for a disk that is given up, and one that is down says nothing. When it started, that disk no longer counted,
and its replicas and stale ones were majorities. Other writes that only A and B had were lost, as in a rescue.

**Fix.** No rescue or removal gives up a disk while any node is silent (`requireEveryNode` in `rescue/tokens.go`). That node must start, and then says whether it waits, or be
named as lost too, and then its disk never votes again. A rescue of the directory already asked as much, and so did every rescue after one.

For A to refuse tokens would not do, since C may lead with its vote. For A to go on waiting would take a new record in its log, and stop nodes that were merely down.
A node that answers from an empty directory [gets past the rule](restored-volume-is-away-during-a-rescue.md).

**Test.** `simulation.TestNoRescueEndsAWaitBeforeItBegins`.

**Cost.** While any node is down, in whichever cell, a database that has lost its majority stays without one, unless its missing disks were given up before. To name that node as lost
ends that, but sets its data aside, so start it if you can. `node remove --lost` is refused likewise. A refusal to end a wait is now `REFUSED` for a single rescue too, and was `OUTCOME_UNKNOWN`.
