# One start in forty touched 1.5 GB

Status: fixed

`independent.TestPromises` failed once, on a node that had 1,647 MB resident under a light load. That is 1,536 MiB and an ordinary node.

At its start a node allocates that much, [advises the kernel to use huge pages for it](../decisions/speed.md), and frees it. The code assumed that Go leaves fresh memory untouched.
It does only if *no* page of the allocation has been used before; otherwise it clears all of it. That needs free pages at the heap's end, so a collection during the
packages' initialisation. Whether d1d15c9 ever had one was not measured.

`strings.Builder.Grow` allocates without clearing, and the same 1,570 MiB end up advised.

| Peak of `flotilla serve --help` | Starts | Over 1 GB | Largest |
|---|---|---|---|
| With `make` | 200 | 5 | 1,572 MiB |
| With a builder | 600 | 0 | 37 MiB |

**Test.** `TestAdvisingTheHeapTouchesNoneOfIt` in `cmd/flotilla`.
