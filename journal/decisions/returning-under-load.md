# Slow disks, long absences, empty nodes and overload at month end

**Problem.** An empty node was refilled at 38 MiB/s at best, against an aim of 50. A stalled disk brought refusals that nobody had explained. Long absences and minutes of overload had not been measured.

**Method.** Five secure reference nodes at 15,000 writes/s and half size, with a log of 1,850 MiB, on eight CPUs of a machine whose others were overloaded. A write cost 240 to 290 µs there, and single seconds
missed 150 ms with no fault. Each row is one run, and its fault came within a minute of the load's start or of the last fault's end. Other changes landed between the rows, so they do not show each gain by itself.
A traced build logged every node's figures each second, and the generator each refusal's message. Times are p99 of the worst 10 s, in ms, over the span that [the fault's bar](../../docs/internals/benchmark.md) covers.

## A node returns empty

| Build, each with the one before | Level after, s | MiB/s | Worst 10 s | Refused | Audit |
|---|---|---|---|---|---|
| As it was ([plot](../plots/wipe-before.svg)) | 123 | 22 | 672 | 683 | passed |
| A file's byte counts 0.4 of an entry's; small files go beside large ones | 73 | 34 | 1,974 | 658 | not finished |
| Three large and three small from each peer; the largest first; no rests on the empty node's disk | 48 | 52 | 709 | 99 | not finished |
| The same, on another machine beside two more clusters | 63 | 47 | 467 | 0 | passed |
| Little is pulled in the first 3 s; keepers rest; buffers are used again; refusals begin later | 49 | 45 | 209 | 0 | not finished |
| A small file is charged half as much to the pace ([plot](../plots/wipe.svg)) | 61 | 47 | 162 | 0 | passed |

| Cause | How it showed |
|---|---|
| The pace fell to 7 MiB/s for a peer that is short of CPU. But it is short because this node is away | 26 to 40 MiB/s while large files were copied. Reading them takes a supplier under 3% of its CPU |
| Quiet databases waited for the busy ones | The last 35 s moved 124 MiB, at 100 files a second. They cost operations and the others bytes, so they now overlap |
| One recovery moves a piece in about 80 ms, most of it probably waiting for a gap between the supplier's rounds | One large file ran alone for the last 12 s, at 6 MiB/s. More at once was simpler than a pipeline in each |
| Copying began while every client was connecting anew | 864 and 983 ms in the node's first two seconds, and 157 afterwards. The wait costs about 3 MiB/s at this size |
| Each finished copy changes a configuration, so every keeper looked at all its groups three times a second | The control plane and its scans took 7.6% of a supplier's CPU, and about 3% afterwards |

**Both aims are still missed, narrowly, and full size has not been run.** The last run copied 55 to 80 MiB/s for half of its time. For 10 s the empty node's disk budget had halved, after slices that took over 30 ms.
And the last 12 s went at 25 to 40 MiB/s, probably because most of what was left had one leader: only a leader supplies a new replica.

The windows that miss have single seconds of 160 to 400 ms, in which one of the four serving nodes has no idle CPU. Where we had a profile of such a second, it showed a collection or a burst of page faults.
The empty node is still given no leaders until it is nearly level. That would relieve the others, but slow the copying, and was not tried.

## A long absence

A node that had been away for 150 s **never got level**, although the log had all that it lacked. It pulled 1 to 5 MiB/s while 5 were written, and lacked 783 MiB at its return and 893 half a minute later.
A group's entries lie all over the log, so each group had its leader read the whole stretch, which the page cache could not keep. Those reads had just been made to wait their turn, and every test had used absences of seconds.

Now pages are sent where the entries span over 128 MiB of log, and would take more reading than the file.

| Away, s | Sent as | Copied, MiB | Level after, s | Worst 10 s | Audit |
|---|---|---|---|---|---|
| 15, with a stalled disk | entries | 111 | 15 | 105 after its recovery | not finished |
| 50 | pages | 866 | 27 | 283 | not finished |
| 80 ([plot](../plots/long-absence.svg)) | pages | 908 | 27 | 489 | passed |
| 90, at a quarter of the size, past the end of a log of 300 MiB | pages | 673 | 31 | 436 | passed |

So a middling absence now moves three or four times the bytes. One pass over the log for all groups, as a start makes, would send less, but needs the receiver to take all its groups' entries in step. It [was built later](catching-up.md).

In all three the worst windows are those with the node's first two seconds. In the run of 50 s it then used 73 to 80% of its CPU and pulled nothing, so that is the clients' handshakes and not the recovery.

**Against the pages that changed.** The last run's bytes were 623 MiB of pages whose hashes differed, 40 of whole files, 7.5 of entries and 2.7 of hashes: 1.08 times the first. After 80 s it was 1.01 times.
A page counts as changed as of its repair, and the count is the receiver's own.

## A slow or stalled disk

Most refusals came after the disk had recovered. We found three causes.

| Cause | How it showed | Change |
|---|---|---|
| The slow node hands all its busy databases over in one tick, each to the follower that last reported fewer calls | The survivors ran 3,600 to 4,900 calls a second, and one had been given none | They go to their [heirs](heirs.md): 4,050 to 4,290 |
| A node refused calls once its turns had been late for 400 ms | "The node is overloaded", 259 and 591 times. A profile showed one collection spread over 600 ms | 800 ms. Under real overload, the first calls wait that much longer |
| A follower that had not halved its lag in one pass over the log had its database's writes held | "Written faster than it can be copied", 184 times | It gets a second pass, while the new entries stay in memory |

| Fault | Size | Before: worst 10 s; refused | After |
|---|---|---|---|
| Stalled disk ([plot](../plots/stalled-disk.svg)) | 0.1 | 326; 259 | 107 and 82; none |
| | 0.5 | 432 and 237; 595 and 184, with the heirs only | 159; none |
| Slow disk ([plot](../plots/slow-disk.svg)) | 0.5 | | 99; none |
| One cut link ([plot](../plots/cut-link.svg)) | 0.1, 0.5 | 114; none | 84; none |

The run with 82 ms passed its audit, and the others' were cut short. A cut link still leaves about a hundred calls unknown.

## Three times the highest rate

90,000 writes/s were offered for five minutes, at a tenth of the size, with ten CPUs for the generator. There was no election, and 35,500/s were acknowledged, which is 118% of the 30,000 that we took for the highest rate.
Memory reached 1,445 MB, p99 held from 2 s after the end, and the audit passed. The nodes refused 5.4 million calls, and the generator dropped 12.5 million for want of a free connection.
With three CPUs the generator itself falls half a minute behind, and the run shows nothing.
