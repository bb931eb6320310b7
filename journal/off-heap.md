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

Every test and the simulator get a checked arena, and so does a node under the race detector, which cannot see mapped memory. It never uses memory twice,
overwrites what is freed, and panics at a second free or a later write. The model and stress tests end by finding it empty.
In a node a second free panics too, unless the slot has been taken again. A block that is made from deltas is checked against its hash before anybody sees it.

| Not taken | Why |
|---|---|
| `malloc` | Only `sqlite` has cgo |
| Finalizers in place of references | Memory would wait for collections, which are now rare |
| One size of slot, with deltas cut across them | A quiet database would keep 4 KiB for one write, and each cut record would be copied |
