# When all disks are too slow, leaders go round and round

Status: fixed

**How it showed.** Month end on three equal disks of 500 operations a second brought 2,204 hand-overs, and waits of 69
s. The operations guide says that nothing moves when all disks are equally slow.

**Cause.** A node whose log stayed full, or whose syncs were slow, handed its databases to a peer that was not in that
state just then (`multiraft/transfer.go`, `multiraft/wal/health.go`). Relieved of its load, it soon counted as well again,
while the load brought the peer down. The balancer added to it between two spells of refusals. Each new leader starts cold.

**Fix.** Logs [no longer fill](hang5-slow-disk-stops-all-writes.md), and that file has the measurements. The balancer
gives nothing to a node that is far behind with its checkpoints, even if it refuses nothing yet. A disk whose syncs are slow
again within 30 s of counting as well has *relapsed* (`health.Disk.Relapsed`). For five minutes it is no successor to one
that is merely slow too. It still takes over from one that hangs, or is full. That [was not enough](slow-leader-swamps-equal-disks.md).

**Test.** `sim.TestLeadershipRestsAmongEquallySlowDisks`, `sim.TestASickDiskLosesItsLeadersAfterAllWereSlow`,
`health.TestOnlyADiskThatIsSoonSlowAgainHasRelapsed`. None runs the balancer.

**Cost.** A disk whose syncs take 120 to 700 ms keeps a database for up to five minutes if both its followers have relapsed.
Disks that are each slow only while they lead still pass a database on about five times in every five minutes. Frames have one more flag.

**Found by.** The search for bugs in 31ebb87.
