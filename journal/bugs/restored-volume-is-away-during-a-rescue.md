# A restored volume that is away during a rescue can undo a revocation for a moment

Status: fixed

**Found by.** A tester of the fix for [a restored node that is down](restored-node-is-down-during-a-rescue.md).

**How it showed.** On real processes, a database on A, B and C had its tokens revoked while only A and B heard each other. B and one more machine were lost, and A's volume was
restored from an older copy. While A ran on an empty directory, another database was rescued by name, with both named as lost. Then A started on the restored volume and did not wait,
and the revoked token wrote for up to 1.3 s, in four tries of four. Nothing warned the operator. With A on that volume during the rescue, all tokens were revoked and none wrote.

**Cause.** A rescue asks every node whether it waits, but an empty directory answers for the volume, and waits for nobody. The volume may still return as it is, and by then its
witness is given up. Other writes that only A and B had are lost, as in a rescue. `--all` does not have this fault: it rescues the first database too, and so gives the volume up.

**What was tried.** No code. A rescue would have to give up the earlier disks of every node that runs on a new one, and so other databases' way back to a majority, or be refused
until no database counts on such a disk. A fix belongs in the starting node: one that finds its witness given up since it last ran should wait for an operator.

**Fix.** [No rescue ends a wait](../decisions/rescue.md). At a start, a keeper that was given up counts as silent, so the volume waits whenever it returns.

**Test.** `sim.TestNamingAKeeperAsLostEndsNoWaitAtAStart`, `simulation.TestNoDiskIsGivenUpWhileANodeIsDown`.
