# Cold memory

**The problem.** A write cost about 180 µs over all nodes, in a flat profile whose top was first touches of memory.
A node comes to each database only every few tens of milliseconds. On the test machine, in huge pages:

| Cold memory | ns |
|---|---|
| Following one pointer | 259 |
| Prefetching one cache line among many | 11 |
| Prefetching a 4 KiB page | 306 |
| Copying a page from it, or into it | 656, 581 |

So one pointer costs about half a page, and two dozen prefetches cost one pointer.
