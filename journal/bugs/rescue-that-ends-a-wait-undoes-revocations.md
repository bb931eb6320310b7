# A rescue that lets a restored node go on could undo a revocation

Status: fixed

**Found by.** A tester of the fixes of the control plane.

**How it showed.** Of three nodes one was away while a database's tokens were revoked. The second was then lost, and the third restored from a copy that
was older than the revocation. It waited for the lost disk. `db rescue --all --lost` said "Rescued 0 of 1 database", and the revoked token wrote again.
With the third emptied instead, the rescue revoked all tokens, as it should.

**Cause.** Giving up the disk ends the wait, and the old replicas and the stale ones are then a majority. Their groups lose writes as in a rescue, but none
is rescued: the directory is not doubted, and no cut-off is raised. On five nodes, where the directory had kept the revocation, the token stayed refused.

**Fix.** Before a rescue or a removal gives up a disk that some node waits for, it has every node write a *floor* to its `cluster.json`: a cut-off above all
others, which stands in for any that is lower (`rescue/tokens.go`). That needs no root, which may be what waits. It also counts as a rescue of the directory.
A node applies both to any topology that lacks them, and the next change takes them to the root (`Topology.Distrust`). So whenever the rescue is cut short,
either the wait goes on or no old token works. Each node then has the directory record the deletions that it remembers, also of groups with a majority
(`janitor/memory.go`). A node that has only just started answers a rescue once it knows whether it waits. The command says what may be lost, and so does
every later `db rescue --all`. `node confirm` gives up no disk, and revokes nothing.

Revoking once the wait has ended would leave a moment in which the token works. Setting all but the best replica of each group aside would make it a real
rescue, but under `--strict-start` take a sound replica from most databases.

**Test.** `security.TestARescueThatEndsAWaitKeepsRevocations`, `simulation.TestNoWaitEndsUntilEveryDiskHasTheRevocation`,
`TestARevocationOfAllTokensOutlivesItsRescue`, `TestTheEndOfAWaitBringsNoRememberedDeletionBack`, `TestARepeatFinishesARescueThatHasEndedAWait`.

**Cost.** All tokens of all databases are revoked, even if nothing was restored or the command then fails. No such disk is given up while a node is silent or cannot
write its record. No new token is made while a node that has yet to find its databases listed is silent. A node without its record serves no token until it has
joined. Until a remembered deletion is recorded again, which takes a few seconds, an administrator or a new token [can use that database](revived-database-serves-for-some-seconds.md). A rescue may wait 1.5 s
for a node that has just started. The topology has two more fields, and there is one more call between nodes. Older builds lack that call, so no wait is ended
while one runs, and they ignore the floor: after a downgrade the revoked tokens work again.
