# A restored node that is down during a rescue can undo a revocation for a moment

Status: open

**Found by.** A tester of the fix for [rescues that end a wait](bug-rescue-that-ends-a-wait-undoes-revocations.md).

**How it showed.** Of six nodes, A, B and C had a database. C was away, and A cut off from all but B and one more, when its tokens were revoked. Those two were then lost, and A restored
from an older copy. While A was still down, another database was rescued with both named as lost. A started and did not wait, and the revoked token wrote for 0.3 to 1.3 s,
in four tries of four. Nothing warned the operator. With A started before the rescue, all tokens were revoked and none wrote.

**Cause.** All tokens are revoked only if a node says that it waits for a disk that is given up, and one that is down says nothing. When it starts, that disk no longer counts,
and its replicas and stale ones are majorities. The janitor then takes the cut-off from the directory, but only after the database has begun to serve. Other writes that only
A and B had are lost, as in a rescue.

**What was tried.** No code. The rescue cannot tell a restored node from any other that is down. It would have to be refused, or revoke all tokens, whenever any node is silent,
which costs every customer for a case that takes a restore, a cut and two lost machines at once. A fix belongs in the starting node: one that finds its witness given up
since it last ran should wait for an operator.

**Test.** `simulation.TestARescueThatEndsAWaitBeforeItBeginsRevokesTokens`, which is expected to fail. It shows that the disk is given up and no token revoked, and not the write.
