# Heirs that are warm from the first seconds, and through a return

**The problem.** A kill 36 s into a load stopped its databases for 690 to 770 ms, against 204 to 340 after 100 s. A kill soon after another node's return was as slow.

**How it was looked at.** A throwaway build logged each busy group's election, proposer, first turns and first commit, what its file held at that moment, and each node's heirs once a second.
Unless it says otherwise: five secure reference nodes with 2,400 MiB and disks of 6.5 GiB, 1,000 databases of which 240 or 280 are busy and of full size, 15,000 writes/s, audited. The machine's other CPUs were full.
That is 0.6 to 0.7 of the data of month end. **Each figure is one sample.**

## The guess was right

Milliseconds from when the survivors noticed, to a database's first commit, at dde3e70a. The benchmark's figure is 50 to 100 ms more.

| The new leader | Early kill: databases; median, last | Second kill | Waits for the disk in the first turn |
|---|---|---|---|
| Stood by, and was level | 13; 96, 132 | 40; 86 | 0 to 9 |
| Stood by, and had stopped following | 16; 136, 161 | | 10 to 22 |
| Had no pages | 19; 146, 201 | 27; 452 | 15 to 69 |

A wait takes 4 ms in a takeover, most of it for the CPU afterwards. So the cure is to have no cold heirs, and there were three causes.

1. **An heir began at its first checkpoint.** Those come 13 to 65 s into a load.
2. **A node that had just returned was named heir for 110 of its 168 busy groups**, since it ran no calls. Six of them stood by when the second node died. The warm heirs that it had replaced had let their pages go.
3. **A standby that missed often stopped until its next checkpoint.** One was 4.9 MB behind when it was needed.

## Finding the pages before a hot file knows them

A random key has its index's leaves all over `NAME.db`: a fifth of the file, one page in five. By arithmetic, for a node's 80 heirs:

| Option | Costs the disk | |
|---|---|---|
| Follow from the first write, and miss | 80,000 operations, 31 s | [Failed before](kept-pages.md#what-failed) |
| Sweep what has changed after 20 s, and then miss | 1.3 GB and 40,000 operations | Not built |
| Fetch the pages from the leader's memory | 320 MB over the network | A new message, and the leader has only those that it has come to. Not built |
| **Rehearse first, and sweep the trees that the deltas fall all over** | 1.6 GB and about 8,000 operations, 15 s | The first checkpoint would have read the same |

Which trees those are is a question of sampling. The pending deltas are cut in two halves. If those have changed *a* and *b* of a tree's leaves, and *c* in common, they are drawn from about *ab*/(*c*+1).
Three seconds of a firm's postings give about 1,000 for the random index, which has so many, and 90 for the index by account, whose ends they keep coming back to. A tree is taken whole if the estimate is half of it, and a sixteenth has changed.

- **One sweep at a time, the largest first,** had 2 of 72 heirs standing after 10 s, and 36 after 29 s (four nodes). It now runs three, the smallest first: 36 of 48 after 10 s, and all after 16.
- **The first checkpoint dropped the leaves that no write had reached yet,** and the standby then missed and stopped. They now stay for four rehearsals, and a standby stops only while the disk is behind.

## Naming heirs

An heir stays through a hand-over. A leader replaces two at a time, or one in 32, and none with a node that says that it is catching up or has cold ones (`FlagWarming`).
The limit alone was not enough: a returned node was named for three groups a second, and warmed one in two seconds.

| | dde3e70a, 280 busy | cbf9e33c, 240 busy |
|---|---|---|
| A kill 27 and 34 s into the load: writes again, ms; cold heirs | 276; 19 of 48 | 174; none of 47 |
| A kill 12 s after another node's return | 748; 27 of 69 | 307; none of 56 |
| p99 of its worst 10 s | 668 | 82 |

The changes were not timed apart, and the second build also gives the work on files [a share of the CPU](even-checkpoints.md). Its 307 ms were the standby that had stopped.
With that mended (03bd23d0), a kill only 20 s into the load found all 48 heirs standing, and took 278 ms. The second kill was not run again, and neither was run at full size.
