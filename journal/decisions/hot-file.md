# Checkpoints into a hot file

**Decision.** A checkpoint writes a database's changing pages side by side into a new file, and one rename puts that in force.
Nothing that a checkpoint needs is overwritten, so deltas may copy bytes, within a page and between pages, and are a fifth of the size.
A new leader replays only what each page depends on. This replaces most of [lazy-files.md](lazy-files.md).

## The problem

A cloud's default volume does 3,000 operations and 125 MiB a second. At 15,000 writes/s a node with 3 GB made 10,000 scattered
writes a second, since a quarter of each file's pages (mostly the leaves of the UUID index) keep changing and lie one in every four or five.
On [reference nodes](reference-nodes.md) f167726 acknowledged 5,010/s and then stalled. Our own test disks did 90,000 operations, so we had never seen it.

## Designs

An earlier study modelled these from real traces, for one node at 15,000/s, and built throwaway prototypes of the last two. Its figures:

| Design | Operations/s | MB/s | What is wrong with it |
|---|---|---|---|
| In place, every 45 s (f167726) | 9,400 | 69 | The operations |
| Merge deltas for 180 s, and bridge gaps | 750 | 74 | The log is 4 GB, and a restart takes 30 s |
| Runs of deltas on disk, folded rarely | 590 | 69 | A new leader must read 240 MB of runs |
| Deltas that copy, in place, with a double write | 790 | 69 | Twice the bytes of the last |
| A hot file patched in place | 730 | 92 | Nothing is left for a node that returns |
| **A hot file written anew, and deltas that copy** | 550 | 31 | Failover took 900 ms in its prototype |

We built the last, and changed it in four ways.

**The files say which checkpoint they hold, and not the log.** In the prototype the log's record named the hot file, so the old one had to stay
until that record was synced, and `NAME.db` could not be touched meanwhile. Now `hot` begins with its index. After a crash it may be further than the log
says, and the deltas that it has are skipped. All the crash rules are then inside one package, where a model test can cut the power before every call, and
salvage needs no log to make sense of a directory.

**Readers hold a checkpoint, and nothing is saved for them.** An old hot file stays readable through its descriptor. A page goes back to `NAME.db` only
if no manifest in use reads other bytes from that place. The same rule covers a rename that reported an error and may have happened.

**A page is replayed with its past, and not with its family.** The prototype replayed every page that had ever traded bytes with the wanted one,
150 to 340 for a first posting. Now pages that copy from each other in one delta are applied together, and each is kept as far as it has got. So one needs its
partners only up to the moment of their exchange, and no patch is applied twice.

**Files that shrink** need no special path: a page that is cut off and comes back gets a patch that starts it from zeros, and `NAME.db` is cut only after the
manifest that no longer reads its end is durable.

We considered appending to the hot file instead of writing it anew. It would help a large hot set with few changes, but pages leave after four checkpoints without
a change anyway, which bounds the waste, and it would need a search for the last whole manifest. We did not build it.

## Copying between pages, or only within one

`BenchmarkTakeOver`: one database with a whole cycle of postings pending, and a new leader. Two runs each, on a shared machine, with the files in memory.

| | Entries, and postings pending | Bytes a posting | Sealing, µs | First posting, ms | First twenty, ms |
|---|---|---|---|---|---|
| Between pages | 46,000 and 3,000 | 531 | 10.3, 8.2 | 8.8, 4.4 | 11.1, 5.9 |
| | 300,000 and 12,000 | 514 | 7.2, 7.2 | 17.7, 16.2 | 20.0, 18.4 |
| Within a page (b3a9138) | 46,000 and 3,000 | 1,443 | 7.5, 7.4 | 3.9, 4.3 | 5.0, 5.5 |
| | 300,000 and 12,000 | 1,258 | 7.0, 7.0 | 14.2, 13.6 | 16.4, 15.8 |

We expected the exchanges to be what a new leader pays for. They add about a fifth: most is sorting the pending patches, and the few pages that every posting
changes.
Searching edits from 128 bytes on instead of 256 saved 2% of the bytes for a third more time in the larger case.

On reference nodes at full size, one run each, on different machines, so only the bytes and the log can be compared:

| At 15,000/s for 120 s, then a kill | The log's share of the disk's bytes | All bytes, worst node | Failover | Ready after |
|---|---|---|---|---|
| Between pages (a tree between b5416fc and 656c411) | 4 to 5% | 36% | 555 ms | 8.0 s |
| Within a page (b3a9138), on a slower machine | 10% | 47% | 733 ms | 9.8 s |

We kept copying between pages: the log is less than half the size, and we found no gain in failover to set against that. The other is in commit b3a9138.

## What the page cache keeps

The first full run failed over in 1,165 ms, though sleeping databases took only 459. The followers' hot files had been pushed out of the cache by the pages of
`NAME.db` that leaders had read in the first minute and would never want again. A leader now lets go of `NAME.db` once three quarters of what changes is hot
already, unless reports are reading it. The next run failed over in 381 ms. (That run also had the reads by regions, so the gain may not all be from this.)

After twenty minutes the hot files came to more than the cache holds. Our rule then kept none of the followers', and a failover took 1,348 ms. Now the small ones are kept, as many as fit. The one run of that (542bef0) failed over in 3,041 ms, with its cores 90% busy beside test suites, so the change is not shown to help.

## When

- A file is checkpointed as late as the log allows: at an age of 720 MiB of log, which a restart reads in under 8 s. At first all files took turns at an even pace from the first write.
  Those early checkpoints had little to write and much to read, just when a cold node needed its disk. Now they begin only early enough to need 1.25 times the average pace.
- Under pressure for memory, taking the largest first would have the 200 MB databases rewrite their hot files every few seconds. The order is by memory × age ÷ cost, which is what minimises the sum of the costs. That is reasoned, not measured.
- A fold owes the disk an operation for each hot page, whatever the design. It waits for half an hour without a change, for a stop, or for the disk to run short.

## Other kinds of work

Three nodes on four shared CPUs, in memory: 300 blobs of 100 KB, 80,000 indexed rows, five large deletes and a VACUUM. Seconds of CPU over all nodes, in three alternating runs.

| | 4 KiB pages | 512 bytes | 64 KiB | `auto_vacuum` |
|---|---|---|---|---|
| f167726 | 2.3, 2.2, 2.4 | 3.3, 2.4, 3.3 | 2.5, 2.4, 2.2 | 2.4, 2.6, 3.0 |
| 656c411 | 3.2, 3.2, 2.8 | 2.8, 2.8, 3.5 | 2.4, 2.6, 2.8 | 2.3, 2.3, 2.6 |

The first column is a third worse. It also ran first, on a new process, and we did not find out which of the two is the reason.

## What the tests found

- Salvage first preferred whichever manifest had the higher index. The model test showed a `hashes` from a rename that had reported an error, whose pages a later checkpoint had then overwritten. Salvage now follows the store's rule.
- A file that had replayed its log counted as sound without having been opened, so one that was missing could be elected. It is now opened first.
- A review by someone else found no lost write and no wrong read, but six failures, all about room and stopping. A checkpoint now needs room of its own, and we had promised that for only two seconds.
  A checkpoint without room held the shared log. A hot file that did not fit twice was not folded while its replica was recovering. And a stop could exit 0 beside a hot file.
- Hot files first gave way as soon as they took half of the room that was left. With 2 GB still free, that folded busy databases in the middle of month end and halved the rate. Only idle ones now go so early.
- Four bugs are planted in the simulator: no sync of `NAME.db`, none of the directory, pages overwritten in place, and a delta applied twice. It catches each.
