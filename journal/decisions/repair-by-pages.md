# A replica is repaired by the pages that differ

**Problem.** A replica that had missed more than the log holds was sent its whole file, and only by its leader. At d1d15c9, with month end at 0.6 of its size and a log of
400 MiB, a node that was away for 90 s copied 3.7 GB. The manifests of 170 of its files showed that 31% of the pages differed. The copy also needed
[room for the database twice](../bugs/replica-needs-room-for-a-second-copy.md), and [a damaged leader](../bugs/damaged-leader-stands-in-the-way.md) had none to give.

## What was built

Every file already has a hash for each 4 KiB, and each delta carries the hashes that it leads to. So a supplier knows those of any committed version without reading a page.

1. The receiver checkpoints what its own log has, and reads its manifest. If its file is damaged it believes nothing, and hashes `NAME.db` from the disk.
2. It pulls the supplier's hashes, 0.2% of the file, and then the pages that it lacks. Each is checked as it comes.
3. Those that replace a page go to a new hot file, with the old hot pages that are still right. Those past the end are appended to `NAME.db`.
   That is all that a checkpoint does, so the old one stays whole. The new one is synced under the name `repair`.
4. The log records the new version, and `repair` is renamed to `hot`. After a crash, whoever finds a `repair` with the log's version renames it. Salvage reads it in place.

A leader with no usable file says so as it declines, and the receiver asks the other replicas in turn. Those send only what is committed, and only while they are in the term of
the offer. So the entries are ones that the leader could have sent, and are handed to Raft as its own. A new replica still comes only from a leader that a quorum has just confirmed.

A file is still sent whole to a replica that has none, or one of at most 512 KiB, or one that gives I/O errors, or that a snapshot is reading.

`pages.TestARepairSurvivesAPowerLossAtEveryStep` and `sim.TestARepairSurvivesACrashAtEachCallToTheDisk` cut the power before each call to the disk.

## Measured

Single runs of month end at 15,000/s on five reference nodes, on ten CPUs of a machine that was busy otherwise. Both audits passed. The old build was not run beside them,
and the changed pages were not counted apart from what was sent.

| Fault | Size, log | Copied | Level after | Worst 10 s of the return, p99 |
|---|---|---|---|---|
| Away for 45 s | 0.1, 300 MiB | 344 MiB, at 13.7 MiB/s | 25.1 s | 84.5 ms |
| Returns empty, with a higher pace | 0.5, 500 MiB | 2,467 MiB, at 38.4 MiB/s | 64.3 s | 144 ms |

The higher pace allowed 32 MiB/s from a peer and 112 in all, in place of 12 and 48, and three busy databases at once from each. It was not kept: it missed the aim of 50 MiB/s
and left p99 no margin. So the pace is not the only limit. The receiver's disk was at 38% of its bytes. A guess, not confirmed: each recovery reads, sends and writes one piece at
a time, and each of 3,600 files takes several syncs. [Later runs](returning-under-load.md) bore that out.

A return from the log is as before. At d1d15c9 suppliers read 1.1 GB to send 231 MB. They read the log in pieces of 256 KiB through the page cache, and about a fifth of
it belongs to groups that they lead and the absent node has, so that is probably each byte once. Reading less would mean keeping those entries apart as they are written.

## Options

None of these was built.

| Option | Why not |
|---|---|
| A new directory, with a hard link to the old `NAME.db` | Two stores would share bytes that each may overwrite, and every disk and its model would need links |
| A new file, filled from the old one and the pages that differ | It saves the network, but writes as much as before and needs the same room |
| Overwrite `NAME.db` in place | A power loss leaves neither version |
| The receiver sends its hashes | The supplier would keep a list for each transfer, and the receiver would learn its need of room later |
| A tree of hashes | At 8 bytes a page the list of a 200 MB database fits one piece |

## What went wrong on the way

When a pull for entries was answered with the start of a file, the first version dropped that transfer and asked anew for hashes. The leader took that for a follower with
a trouble of its own, stopped holding writes for it, and it never caught up (`sim.TestADatabaseIsCopiedHoweverFastItIsWritten`). It now goes on with the file that is pinned.
