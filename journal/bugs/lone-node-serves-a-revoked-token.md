# A node that restarted alone served a token that was revoked while it was down

Status: fixed

**How it showed.** A node was killed, an admin token was revoked, and the other nodes were killed. The first node started again, and answered `/v1/nodes` to that token.
It would also have given it a heap profile, and purged its set-aside copies.

**Cause.** Before an administrative request a node asked its cell for revocations, and went ahead whether or not anyone answered. One answer also counted as enough, though it might
come from another node that had been away. And a revocation answered 200 however few nodes it had reached.

**Fix.** Two quorums that meet. A revocation succeeds once more than half of every cell, and all but two of it, have it on disk. Otherwise it stays committed, and its answer
is `OUTCOME_UNKNOWN` with the names of the nodes. A node serves an administrative request only if, in the last 5 s, it has heard from half of its cell or read the root.
Otherwise it answers 503. Nodes that were named as lost count on neither side. SQL needed no change: a leader answers only with the echo of two keepers, which two nodes behind a cut do not have.

**The survivor.** At first a mate that the node [had seen stop](goodbyes-outlive-a-restart.md) counted as heard, as if it had told all it knew. That was wrong. A node was paused for 1 s,
the other two revoked a token with 200 and were killed, and 11 s later it gave that token a heap profile, in two runs of two. A firewall that rejects dials would look the same.
Now such mates count only for requests that just look, so the survivor of a crash of all the others still lists its nodes and databases, by the revocations that it knows.

**The disk that forgot.** Two quorums meet in one node, whose disk may since have been emptied or restored. [The outside check](../measurements/promises-checked.md) had one of three away during a revocation,
restored a second, and kept the third down: the two served the revoked admin token. Now a node counts towards the half only if it has read the root since it started. Otherwise an act needs the whole cell,
and a look goes by what is known, as at a survivor. Asking whether the engine has admitted the disk would not do, since it admits an empty one.
Outside the root's cell few nodes ever read the root, so there one more than half is enough, which allows for one such disk.

**Two disks that forgot.** The whole cell was not enough either. In 2 of 122 [restores among three](../measurements/old-disks.md), one node had missed the revocation, one was restored, and the third ran without
its volume. All three answered, and served the token. So in the root's cell, nodes that have not read the root no longer vouch for a token that the cluster made, however many they are
(`simulation.TestAWholeCellThatHasNotReadTheRootMayHaveMissedARevocation`). Another cell that is cut off from the root still allows for only one such disk: otherwise it would take none of those tokens while the root is away.

**The way in.** A node that is out of touch cannot tell a revoked token from the operator's: in one history the token was revoked behind the cut, in the other those machines
are dead, and the node sees the same in both. The guide's recovery is run with an ordinary admin token at just such a node. At first `status`, `/metrics`, `cluster init`,
`node confirm` and `db rescue` went by the revocations that the node could learn of, so a token whose revocation had answered 200 could still start a rescue.

Now the two quorums meet for those too. A token that a node made has an id that says so, needs half of the cell to be used, and most of it to be revoked. One that was signed with the
secret needs one node to be used for recovery, and therefore all of them to be revoked. What is said above of survivors holds only for the second kind.
One case remains by choice, since it has no fix while recovery takes a plain token: a node that is out of touch and whose disk was emptied or restored from before the revocation of such a token. It is bit for bit a node
from before the revocation, which has to take that token for `cluster init` or `node confirm`.

| Option for those | Why not |
|---|---|
| Take no token, and have the command answer a challenge with the secret | It closes that case too. But d1d15c9's guide rescues with `FLOTILLA_TOKEN` alone and gives Prometheus such a token, and the console would need the secret in a browser |
| Have every revocation reach every node | One dead machine would keep any leaked token's revocation from succeeding |
| Ask for a token that is under 10 s old, which proves the secret | It would close this, but every scraper and every script that follows the guide would stop working just when a majority is lost. And a clock would decide |
| Refuse it at a node whose disk is unchecked or empty | Those are just the nodes at which `node confirm` and `cluster init` are run, and whose status says for whom they wait |
| Take them from loopback only | Behind a proxy on the machine, every request comes from there |

**Test.** `security.TestNodesThatRestartWithoutTheirCellServeNoTokenThatMayBeRevoked`, `security.TestASurvivorDoesNoActForATokenThatMayBeRevoked`,
`security.TestADiskThatForgotARevocationIsNoWitness`, `security.TestTheSecretsOwnTokenIsRevokedOnlyOnceEveryNodeKnows`.

**Cost.** A node that is cut off, or has restarted without half of its cell, refuses `node list`, `set-aside list` and profiles to good tokens too. A revocation
does not answer 200 while a cell is down, nor that of a token signed with the secret while any node is. A scraper with the scope `metrics` gets 503 from a node that is out of touch.

**Found by.** A review.
