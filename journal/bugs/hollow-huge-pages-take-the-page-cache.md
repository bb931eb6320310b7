# Memory that a node had given back still took the place of its page cache

Status: fixed

**Found by.** A developer, who watched the nodes of [the wide overload](../measurements/wide-overload.md).

**How it showed.** Nodes of 3 GiB had 60 to 250 MiB of page cache left, and their calls waited for the disk up to 2,000 times a second. Each control group had 650 to 800 MB more
anonymous memory (`inactive_anon`) than its process had mapped (`rss`), so no metric of the node showed it. It stayed after the load had fallen.

**Cause.** Go's heap, malloc's and the arena lie in huge pages, and give memory back in smaller pieces. The kernel keeps all of such a page until it splits it,
and it emptied the page cache first: it had split 502 of 10,713. Where the holes were used again, they were paid for twice.

**Fix.** `MADV_COLD` splits just those pages (`offheap.SplitHollow`). Given from outside to a node in that state, it freed 700 MB at once. The arena gives it for each slab that it trims,
and the node goes round the two heaps at 128 MiB a second.

**Test.** `offheap.TestSurvivorsKeepNoHugePages`, which needs root. The round of the heaps has no test: in the runs since, the two figures were nearly always equal.

**Cost.** A system call a second. On a machine with swap, the kernel looks at the heaps first for pages to swap. Kernels before 5.4 behave as before.
