# When the data does not fit in memory

**The problem.** A node has 5 GB of files and, in one of the bars, 3 GB of memory with the page cache counted in.
At `093f147` that acknowledged 8,872 of 15,000 writes/s. Each posting needs one page of a random index that may
not be in memory, on the leader at once and on both followers later.

There were three causes. We found them by reading the code, fixed them together, and did not measure them apart.

1. **The kernel read ahead.** This disk's window is 8 MB, and the kernel takes a miss beside a cached page for a
   scan. Files are now opened with `FADV_RANDOM`. Real scans (reports, exports, transfers) still need
   read-ahead, so `pages` does its own: a miss just after the last one quadruples the window, up to 1 MiB.
2. **The lane waited for the disk.** One worker runs all SQL, so misses were served one at a time, and every
   database waited for each. The head now tries `RWF_NOWAIT` first. If that fails, its worker hands the lane to
   another and waits by itself, up to 16 at once. The rival was a fixed pool of workers, which we did not build:
   it would give up warm caches all the time for what is rare on a node with enough memory.
3. **A flush read one block at a time.** It knows all the blocks that it will need, so after a miss it asks for
   the next 32 together.

**Result.** From an empty page cache, with 3 GB a node *and* 2 ms syncs, 15,000/s had a p99 of 182 ms in the first
5 s measured, and 86 to 109 ms in the next four such windows. The lanes missed 1,000 to 3,000 pages a second, and
the disk served 30,000 to 50,000 reads. Then the disk under all five stopped for 0.75 s, which showed another
fault: three nodes each took its own disk for the failing one, and gave their leaders to the other two.
[earlier-performance.md](../measurements/earlier-performance.md) has the runs after that was mended.

The budgets for pending deltas and for the heap now shrink on a node with less than 3 GB. That has not been
measured.
