# The memory of a VACUUM

**Problem.** A VACUUM of 200 MB took its leader to 2.2 GB, against an aim of 1.5. By reading, the leader held the database
six times:

| Copy | Now |
|---|---|
| SQLite's journal, in memory | Gone. The head can undo the whole call, so VACUUM runs with no journal |
| SQLite's changed pages, kept until the commit | Gone. They go to the head as they are made |
| The head's old images, kept for the diff | At most 16 MiB. The rest are read from the file again, for any large transaction |
| The head's new images, the delta, and its entries | Remain |

The first two were in the C heap, which is given back only once the node is idle. `journal_mode = OFF` corrupts a database that
rolls back, so a VACUUM that fails after SQLite has announced the overwrite is a fault, and its connection is closed.

**Measured** with `--phases vacuum` at 10,000/s on three nodes, with 30 busy databases on tmpfs. The generator and another load
shared the nodes' three CPUs, so the latencies mean nothing. Every audit passed. Peak resident memory of the largest node, in MiB:

| | |
|---|---|
| Before | 1,809 |
| After | 1,111 |
| After, with 300 MiB of ballast for a full-size node's heap | 1,224; 1,295 |
| The same, pacing the collector after each collection as well as each second | 1,238; 1,397. Not kept |
