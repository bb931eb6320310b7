# A node that returned at peak led nothing, while the others refused calls

Status: fixed

**Found by.** A developer, [on five slower machines](../measurements/five-slower-machines.md).

**How it showed.** After a kill or a pause the cluster stayed overloaded for minutes. Four cores were 95 to 99% busy, and the returned node's 62%.

**Cause.** A node was given no leaders until nearly all its replicas were level, which took up to 168 s.

**Fix.** While a node of the cell refuses calls and all disks keep up, one that is catching up is handed the databases that it has level (`cluster/keeper`).

**Test.** `keeper.TestANodeThatReturnsAtPeakLeadsWhatItHasLevel`. We also killed one of three nodes of one CPU for 20 s, at 16,000 writes a second, with 240 busy databases at `--scale 0.3`, in memory.
That is one run each, on a busy machine where the first happened to be the more overloaded, so only the order of events says much. Both audits passed.

| Seconds after the return | Before | After |
|---|---|---|
| Its first leaders | 42 | 23, with 126 replicas still to copy |
| Level | 41 | 39 |
| Leaders even | Over 60 | 46 |

The five machines have not been run again. They were near their capacity even before the kill.

**Cost.** Its new leaders take CPU and disk from its copying. Until it has some replicas level, the others still do all the work.
