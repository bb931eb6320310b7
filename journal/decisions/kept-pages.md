# Leaders and heirs keep their hot pages

**Decision.** A leader keeps its hot pages in the process across checkpoints, and a checkpoint writes them out as they are. Its heir keeps the same pages, and applies
deltas to them in small steps, so a takeover is one assignment. The third replica keeps nothing. Hot files bypass the page cache, and the node's account says how much may be kept.

## The problem

At bbdd1d78 a checkpoint sorted a minute of deltas by page and replayed each page, on all three replicas. With the fetches that followed, since a leader dropped its pages at each checkpoint,
that took an eighth of a node's CPU, in lumps. A leader had its pages twice, in the process and in the page cache, and so the followers' did not fit. A new leader built the same plan once more,
and at full size waited for the disk 20 to 40 times for each database.

Memory had no owner either. Five packages each took a fraction, and the planner of the page cache counted on 1,600 MiB of 3 GiB beside a process that could take 2,176.

## Where an heir's pages lie

| Option | Finding |
|---|---|
| In the page cache, with a plan that is kept current for the few pages that every write changes (`standby.go` until 504f5dbb) | The plans were 36 MiB of pointers for the collector. Its work was done again by the checkpoint, and it stopped whenever the CPU was short, which is when it is needed |
| The same, with the cache left to heirs by direct I/O for the others (an earlier prototype) | Turns' waits for the disk fell from 122 a second to 13. But a takeover still took 1,159 ms: each page is a system call and a replay |
| Nowhere: one sweep of the hot file at the takeover | Measured below, and the worst. 20 databases of 4 MB take the disk 0.7 s, and their first writes queue behind that |
| **In the process, as an overlay like a head's** | To apply a delta early is the work that the checkpoint would do later. The head takes the overlay over, and it looks as if it had made those deltas itself |

One cluster of five reference nodes at half size, 2,200 MiB and 15,000 writes/s ran three builds side by side through three kills. Each row is over the busy databases that such a node took over, counted from when it opened the head.

| The new leader | Databases | First write sealed, ms: median, last | Waits for the disk: until then, in the first second | ms spent waiting |
|---|---|---|---|---|
| Page cache and plan (e07441dd) | 60 | 36, 144 | 4.2, 10.8 | 24 |
| One sweep | 50 | 129, 511 | 25.8, 66.2 | 238 |
| **Heir in the process** | 165 | 21, 111 | 1.8, 2.8 | 6 |

At that size the old build's page cache had room for all hot files, so the first row is its best case. The node with the sweep had been restarted a minute before. What is left of the last row is mostly
queueing for the CPU: taking the standby over was 6 of 159 samples in the fifths of a second in which it showed at all. The waits that remain are for leaves that the old leader lacked too.

The sweep stays for a leader that has no standby, and for a replica that is told to get ready, as before a hand-back. An heir also keeps what a leader only reads: the inner pages of every B-tree, and the pages of the keys' index.

## Checkpoints

| Replica | Gets its pages by |
|---|---|
| Leader | Pinning its head. That is ahead of the commit, so the job ends, and begins again once the log durably knows that entry to be committed. The prototype slept instead, which the simulator cannot run |
| Heir | Pinning its standby, which never passes the durable commit |
| Third | Reading the hot file and the changed pages in long direct reads, and applying the deltas in log order |
| Any, for a staged unit, after a crash, or without 128 MiB or the disk space | The plan, which makes one page at a time. Snapshots and cold heads need it too, so it could not go |

Three reference nodes with 240 busy firms at full size and 15,000 writes/s, one of them at bbdd1d78, on a machine that was busy beside them. The figures are shares of each node's CPU for checkpoints,
standing by and a leader's fetches, from 90 to 180 s. One percent is 2 µs a write.

| | bbdd1d78 | The other two |
|---|---|---|
| 504f5dbb | 12.8% | 8.5%, 7.8% |
| With a list of runs, and more memory for pending changes (0e3837d9) | 13.1% | 8.1%, 8.6% |
| The same, in the worst 30 s, which is the end of the first cycle | 18.4% | 11.6%, 12.0% |

So it costs 0.63 of what it did. The second step showed no gain in the total, though applying fell from 3.3 to 3.0%.

**The limit.** A posting changes about 30 runs of bytes, in one cold page and a few warm ones. Two replicas must parse and apply those, and three must copy 0.4 pages to the disk: about 4 µs on that machine, against 17.
An heir's step takes 3.6 µs a posting by itself: 1.4 to parse, 0.8 to copy, and 1.2 to hash each page that it has changed. That hash could wait for the checkpoint, if a head checked each page at its first use.
The rest is the kernel's: 2.4 µs, mostly to submit direct writes.

## Memory

`memory.Budget` has every share that follows the node's size. The account gives leaders and heirs what loans, pending changes and the collector leave of five sixths of the node, and the page cache is what is left then.
At the load above a node kept 470 to 900 MiB beside 500 to 700 of pending changes, and was 1.8 to 2.3 GiB in all, against 1.3 before.

The kernel could drop the page cache by itself, and cannot drop this. So the scheduler gives pages back on each tick, the heirs' first, and the arena is trimmed at once. Under that load we added 72 slow readers of 22 MB each,
9 writers of arguments of 20 MB and 3 of transactions of 180 MB. Within ten seconds two nodes kept next to nothing, none passed 2,567 MiB of 3,072, and the audit passed. Writes were refused for 30 s after it, while checkpoints caught up.
That run trimmed every slab, and left the node in small pages. Now only the excess is trimmed, and a slab that fills up may be a huge page again; neither was measured.

New pages are not kept unless they have only just changed. Most are full, and the page cache has them for one cycle.

## What failed

- **Standing by from the first write.** Until the hot file knows its pages, an heir misses as often as its leader, one page at a time, just when the disk is busiest. It now [foresees its pages](early-heirs.md), and reads them in one sweep.
- **Getting ready at every sign of silence.** An overloaded cell gives many, and each began the sweep of every heir that had no standby. In one profile on rented machines sweeps took 9 µs a write. A sign now only levels a standby that exists.
- **Reading `NAME.db` through the page cache.** A follower's first checkpoint wants every fourth page, so it reads them all: 9 µs a write in that profile, to fill the cache and empty it.
- **Reading all hot files after a start**, as before. They no longer fit the cache, and a node is told which databases it will lead.
- **More checkpoints at once, and slices of 512 KiB,** against the lump at the end of the first cycle. Side by side on saturated nodes, one run, that lump took 17% of the CPU without either, 17% with the first and 18% with both.
  Checkpoints give way to clients for a minute, at 3 to 9%, and must then make up for it. To spread that needs a share of the CPU that is theirs, where they now have all or only the slack.
- **Prefetching the end of a store's queue** before a delta is added, which waits for cold memory. With two nodes of each build in one cluster, adding fell from 1.2 to 0.9% of the CPU, and prefetching rose from 0.7 to 1.4%.
- **Unmapping empty slabs beyond 64 MiB.** Each checkpoint of a third replica takes and frees up to 50 MiB, and the kernel cleared them anew.

Not built: offsets in place of the pointers in a head's table, since without the plans the collector fell from 0.7 to 0.3% of the CPU in the second run above; a deposed leader's pages as a standby, which would spare about half of the sweeps after a hand-back;
and frames that are aligned for direct I/O, which would save one copy of 0.4 pages a write.

## When

The rules for when a file is checkpointed and how many writes are taken are unchanged, and are now one function without state, `cycle.Decide`, with a table for its test.

## Tests

The model test and the power loss at every step choose among all four ways, with captures that are overtaken or never committed, takeovers during checkpoints, and pages that are given back at any moment.
The simulator has two more planted bugs: a capture that is written before its commit is durable, and a standby that misses deltas.
