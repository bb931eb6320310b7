# After disks that were far too slow have recovered, some calls are still refused

Status: fixed as far as the leaders go. The refusals were not reproduced

**Found by.** A tester of the fix for [slow disks](hang5-slow-disk-stops-all-writes.md).

**How it shows.** A minute after the disks have recovered, nothing should be refused. In run G below, 868 writes and 100 reads were, in
two bursts, 70 and 83 s after. That is 0.2% of the last 25 s. At first this bug also brought elections and long waits, hence its file's name.

After two such runs [the benchmark's audit failed](audit-gives-up-on-a-slow-query.md) too, which has been mended since.

**Cause.** Not established. No node was rationing. The first burst came from a node that ran 1.4 times its share of the calls, and the second mostly from one that
had been handed 40 leaders; the few rounds of both suggest that they were short of CPU. The balancer does not level the cell for up to 160 s after an overload.
For the same reason one disk that stays slow can keep its leaders meanwhile, and hold back the rest. The disks, which answered up to 0.26 s late, may have had a part.

**What was tried.** Three fixes: for [the balancer](balancer-swamps-a-disk-that-caught-up.md), [late refusals](slow-disk-refuses-after-a-second.md)
and [the pace of checkpoints](recovered-disk-keeps-its-lowest-pace.md). A fourth was built and not kept: the balancer forgot that a node had been behind
once its syncs had been quick for 20 s. In run I it then moved 71 leaders in the 100 s after the recovery, against none in G, but 8,525 writes were refused after the
first minute, which is 1.4%. The nodes still had 700 MB each to checkpoint, and began to ration again. So the backlog may matter more than where the leaders are.

A fifth is kept: once a node refuses calls and no disk of the cell is slow or rationing, having been behind no longer spares a node leaders (`survey.ShortOfCPU`,
`TestANodeThatIsShortOfCPUIsRelievedByDisksThatHaveRecovered`). That should end such refusals within seconds, but cannot prevent the first. It has not been run on slow disks.

The 6 s for which a cold start is waited out (`database/diskwait.go`) stay: they probably give the longest refusals, of 6 to 8 s, but
over ten minutes those are fewer than a hundredth, and a cold start on sound disks needs them.

**Fix.** Having been behind spares a node leaders only while some disk of the cell is still saturated, which ends a minute after the recovery. What the fourth attempt lacked is
now the receiver's own rule: a node that has been behind [accepts no busy leader](../decisions/catching-up.md#handing-leaders-back) until it has worked off its backlog, nor one that is short of CPU.

`--phases slow-disks/50s` at a quarter of the size, before this fix, did not show the bug: no leader moved, and p99 held in every second from 3 s after the recovery. The ten minutes at full size were not repeated, so the README keeps a line for them.

**Test.** `survey.TestACellIsLevelledAMinuteAfterItsDisksHaveRecovered` shows that the leaders move. It does not show the refusals.

## Measurements

These follow [runs A to C](hang5-slow-disk-stops-all-writes.md#measurements), with the same nodes, disks and load, at full size, for 600 s. The generator and the
disks shared two CPUs, and the disks' blocks lay compressed in a file on a shared disk. G and H have all three fixes.

| | Bar | D | E | F | G | H |
|---|---|---|---|---|---|---|
| Fixes | | none | the first | two | all | all |
| Acknowledged a second | | 6,888 | 8,338 | 8,608 | 9,037 | 10,174 |
| Least share acknowledged in 10 s | 10% | **0%** | 13.7% | 14.9% | 18.1% | 26.1% |
| p99 of refusals | 1 s | **91 s** | 0.94 s | 0.11 s | 0.12 s | 0.22 s |
| Longest wait of a firm | 15 s | **18 s** | 2.3 s | 8.2 s | 4.1 s | 4.7 s |
| Elections | 0 | **3** | 0 | 0 | 0 | 0 |
| Hand-overs | | 99 | 26 | 98 | 70 | 67 |
| Unknown outcomes | | 3,573 | 0 | 0 | 0 | 0 |
| Last refusal after the load fell to 1,000/s | 60 s | 6 s | | | | 2 s |
| Last refusal after the disks recovered | 60 s | | **100 s, the end** | **96 s** | **85 s, the end** | |
| Audit | passes | passed | **cut short** | passed | passed | **3 of 6,000 timed out** |

- **D says little.** Its generator was short of CPU and up to 92 s late, which counts in every time, and it dropped 907,783 calls. The elections came as one node was
  handed 20 leaders, but also just as the disks' threads had been let onto the nodes' CPUs for 37 s. Later runs compressed more cheaply; their generator's p99 was at most 10 ms late.
- **In E the disks did not really recover.** From 430 s on the file beneath them answered up to 2.5 s late, and the generator dropped 35,095 calls. We ended its audit after 14 databases,
  to mend that file's layout. One start before E was given up during the import.
- In F's first two minutes, tests of low priority shared the nodes' CPUs, and so did a build in H's first minute.
- The audits are the benchmark's own, unchanged, with the disks' limits lifted. They took two to three minutes. H's found nothing wrong in 5,997 databases, but its
  queries on the three largest passed the time that a call may take, as in A. Simulations of low priority shared the CPUs meanwhile. H's generator dropped 155 calls.
- Hand-overs remain: in the first 30 s, before any node rations, and later to a node that has kept up for minutes. In F one such node got 57 within 6 s.
- On sound disks (in memory, 1,000 firms at a fifth of the size), the last build refused nothing in 50 s of month end, and 53 calls in the cold 5 s before. We have no such run of the earlier code to set beside it.
- With the balancer's fix the simulator passed 3,000 fresh seeds, 1,300 of them on the last build, and that of the control plane 12.

Two more runs had later code, on a machine that others used too. I has the fourth attempt.

| | Bar | I | J |
|---|---|---|---|
| Commit | | fb62c3a | 2855dab |
| Acknowledged a second | | 9,150 | 9,792 |
| Least share acknowledged in 10 s | 10% | 30.4% | 14.7% |
| p99 of refusals | 1 s | 0.11 s, and **1.15 s** after the recovery | 0.18 s |
| Longest wait of a firm | 15 s | 3.8 s | 7.8 s |
| Elections | 0 | 0 | 0 |
| Unknown outcomes | | 0 | 35 |
| Last refusal after the load fell to 1,000/s | 60 s | | 2 s |
| Last refusal after the disks recovered | 60 s | **99 s, the end** | |
| Audit | passes | passed | passed |

A tester of the first three fixes used five nodes with disks of 300 operations and 6 MiB a second, 500 small firms, 35 s of overload, and then a tenth of that load.

- A drain, a rolling restart, and the failovers from a killed node and from a stalled disk all completed.
- A node that was killed and restarted just after the overload still led nothing after 60 s. Before the fixes the cell was even after 11 s, and with them but no overload after 18 s.
- The same happened eight minutes after the overload, at the end of a rolling restart. Probably catching up puts such disks behind again, and the 160 s begin anew.

On reference disks, nine cold starts refused 65 calls with the fixes, and nine without them 660. The generator was short of CPU in most, so that says only that such refusals are not new.
