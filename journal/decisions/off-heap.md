# Deltas and pages outside the heap

**Problem.** In the wide shape at d1d15c9, 51 of the 55 seconds that broke 150 ms had a garbage collection in them. Pending deltas and the leaders' pages
filled 770 MB of the heap, and marking took 130 ms of a node's one CPU. The bytes themselves cost nothing to mark. But each page had
a frame and a record, with ten pointers to follow, and the collector's pace was a percentage of all of it.

**Design.** `offheap` cuts mappings of 2 MiB, each a huge page, into slots of one size, with a bit for each. Frames, the heads' records and the queues'
chunks live there. A delta over 32 KiB stays in the heap, where its entries already are. The node's account owns the arena and measures it with the rest.
Once 96 MiB of it are free, or the node is idle, free pages go back to the kernel, so a few survivors cannot hold on to a peak.

## Who frees

| Memory | Owner | Others |
|---|---|---|
| A chunk of deltas | The store's queue | Each clone has a reference: a head's, a snapshot's, a running checkpoint's |
| A frame | One head or replay | Each snapshot that has pinned it has a reference |
| A head's records | That head, until it closes | None |

The arena outlives an engine that retires. That engine used to leave behind its warm frames, the files pinned for digests that had not begun, and those being copied
to a peer. Closing it now frees them, and the simulator fails any run in which a closed engine has anything left that no caller holds.

Every test and the simulator get a checked arena, and so does a node under the race detector, which cannot see mapped memory. It never uses memory twice,
overwrites what is freed, and panics at a second free or a later write. The model and stress tests end by finding it empty.
In a node a second free panics too, unless the slot has been taken again. A block that is made from deltas is checked against its hash before anybody sees it.

| Not taken | Why |
|---|---|
| `malloc` | Only `sqlite` has cgo |
| Finalizers in place of references | Memory would wait for collections, which are now rare |
| One size of slot, with deltas cut across them | A quiet database would keep 4 KiB for one write, and each cut record would be copied |

## Measured

The wide shape at 15,000/s on five reference nodes, at `--scale 0.1`, from the 40th to the 90th second. Three clusters ran side by side on a quiet 32-core machine, three times.
In the first the host kept the CPUs waiting.

| | Before 4a5bc46 | With it | 378bc75, with the other work on speed |
|---|---|---|---|
| p50, ms | 473, 97, 101 | 122, 96, 88 | 36, 24, 24 |
| p99, ms | ∞, ∞, ∞ | 807, 639, 610 | 377, 244, 198 |
| Refused | 93,654, 9,838, 9,555 | 7,896, 5,611, 5,077 | 0, 0, 0 |
| CPU, µs a write | 374, 319, 322 | 325, 318, 316 | 290, 278, 277 |
| Memory, MB | 1,495, 1,379, 1,475 | 1,538, 1,535, 1,523 | 1,502, 1,504, 1,505 |

**So the wide shape still missed 150 ms, and the guess that pages made marking slow was mostly wrong.** The live heap is now 120 to 165 MB, and is collected every 10 s. But on a busy machine
marking still took 135 to 160 ms of CPU. What is left is half a million small objects of Raft groups, entries, statements and connections. Marking takes half of the CPU for 300 ms,
from a node that needs four fifths. Five seconds without a spike have a p99 of 30 to 60 ms.

The heap's room now also counts SQLite's memory. With that, one run of two minutes peaked at 1,509 MB, and one without it at 1,612.

## Tried: gentler marking

A node has more Go processors than CPUs, and Go marks on each that is idle. 25a4fe5 starts each collection itself, with `GOMAXPROCS(1)` meanwhile, so that marking takes a quarter.
It was switched on in every other phase of one run, on a busy machine.

| p99, ms | Without | With |
|---|---|---|
| One node, 1,500 databases, 7,000/s | 254, 201, 111 | 76, 74, 130 |
| Five reference nodes, 15,000/s, beside a whole test suite | 582, 481, 442 | 214, 465, 481 |

Neither run's audit finished. a6d3669 takes it back: the gain is not shown on five nodes, and a long read on a thread of low priority could hold the only processor.
It has since [come back](collector.md#gentler-one-processor-while-marking).
