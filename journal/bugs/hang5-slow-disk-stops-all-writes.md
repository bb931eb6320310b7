# A disk that is far too slow for its load comes to stop nearly all writes

Status: fixed

**How it showed.** On a disk that was too slow for its load, a node refused nearly all writes for 43 s or more, where it
should have refused a share of them.

**Cause.** The log is freed from its old end, so it gives nothing back until every old file has had its checkpoint. On such
a disk that takes minutes, and writes were rationed only over the log's last eighth, which lasts for seconds. Besides, while
memory was short, checkpoints went to the files with the most to free, and the oldest were passed over. Changing that order
alone had failed twice.

**Fix.** The log may grow only so fast that each file's turn comes before the log is full behind it, at the speed at which this
disk has been doing checkpoints (`replica/files/forecast.go`). Checkpoints that are late by that rule first stop giving way to
clients, and writes are refused only if they are still late after 10 s. The disk goes to the oldest files or to those that free
memory, whichever is the reason for more refusals. The last sixteenth of the memory for deltas is spent on a trickle of writes.

Two thirds of what a node writes come from other leaders. Going by its own disk alone, one node took everything while the next took
nothing for 20 s. So a node whose own disk has lately been behind takes the share of the slowest of its peers, but at least an eighth
(`load/strain.go`). A node whose disk keeps up follows nobody, and nobody follows a disk that has failed, or a node that leads next to nothing,
as one does that is catching up.

**Test.** `sim.TestASlowDiskNeverStopsAllWrites`, `files.TestTheLogsRoomLastsUntilItsOldestFilesAreDone`,
`files.TestNothingIsRefusedSoonAfterTheLoadFallsOrTheDiskRecovers`, `load.TestOnlyANodeThatIsBehindItselfGoesByItsPeers`.

**Cost.** A slow disk refuses sooner, and with a margin of a half. A disk that is slower than its overloaded peers sets their pace.
Between 7/8 and 15/16 of the memory for deltas, twice as many writes are refused. A frame's header has one more number.

## Measurements

That fix alone did not meet the bars below. It took three more: for [checkpoints that starved](urgent-checkpoints-starve.md),
[hand-overs to equal disks](slow-leader-swamps-equal-disks.md) and [reads that all overtook](overtakers-swamp-a-slow-node.md).
With those, **the bars on waits and elections were met in two runs of three, and missed in the third.** [Later fixes and runs](slow-disks-still-bring-elections.md) have a file of their own.

These are five reference nodes at full size, with disks of 500 operations and 20 MiB a second that take 2.5 ms for a read and 3.5 for a write.
They were offered 15,000 writes a second. The machine has 32 CPUs and was shared; the nodes had priority on their five. The disks' blocks lay
compressed in a file on a shared disk. Late in each long run that answered up to 1.1, 0.8 and 4.7 s late, though not during the elections.

| | Bar | This fix alone, 288 s | A, 600 s | B, 600 s | C, 600 s |
|---|---|---|---|---|---|
| Load of the machine | | 185 to 220 | 170 to 295 | 80 to 150 | 80 to 190 |
| Acknowledged a second | | 5,529 | 5,174 | 8,217 | 7,047 |
| Least share acknowledged in 10 s | 10% | **8.9%** | 12.1% | 19.8% | 14.3% |
| p99 of refusals | 1 s | **6.3 s** | 0.15 s | 0.25 s | **2.6 s** |
| Longest wait of a firm | 15 s | **99 s** | 1.9 s | 4.6 s | **23 s** |
| Elections | 0 | **277** | 0 | 0 | **223** |
| Hand-overs | | 2,040 | 0 | 52 | 431 |
| Unknown outcomes | | 68,902 | 0 | 0 | 10,155 |
| Last refusal after the load fell to 1,000/s | 60 s | | 11 s | | 3 s |
| Audit | passes | not run | **3 of 6,000 timed out** | **not run** | passed |

B and C are one build, with all three fixes but for the count of slow turns in the last. In A, urgent checkpoints waited 50 ms and not 25, and the balancer
spared nodes whose syncs took 30 ms. A's audit found nothing wrong in the other 5,997 databases; its queries on three large ones passed the 30 s that a call may
take, so C's audit repeated such queries. After B the disks' limits were lifted, but the file beneath them was no faster: half of the writes were still refused
after 90 s. Then that file reached its limit, which ended the run.

One shorter run had all the fixes, only 600 quiet firms, and a load of 40 to 90. It had no election and no unknown outcome, and its audit passed.

| In turn | Least share in 10 s | p99 of refusals | Longest wait | Also |
|---|---|---|---|---|
| All disks slow, 150 s | 14.4% | **3.8 s** | 9.1 s | |
| All recovered, 80 s | 27% | 0.13 s | 1.9 s | Rationing ended within 40 s, but **1,429 writes were refused after 60 s**, of 300,000 |
| One slow, 60 s | 53% | 0.15 s | 1.4 s | It kept its leaders, and **all five nodes took its share** |
| One with writes of 100 ms, 17 s | 61% | 0.17 s | 1.1 s | **It kept its leaders**, since its peers were still behind |

The last two followed an overload, while the file beneath the disks answered up to 0.6 s late. One slow disk among rested ones was not measured.

**Found by.** The search for bugs in 31ebb87.
