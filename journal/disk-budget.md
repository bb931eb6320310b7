# One budget for the disk

**Decision.** All I/O is charged to one budget that starts just below a cloud's default volume, and only background work waits for it.
Clients' reads are let in as far as the disk's queue stays short, and a busy file is read 48 KiB at a time.
When the disk is behind, each database has a share of its writes refused.

All runs here are on reference nodes at full size, once each, beside other work on the machine.

## The pace

A node cannot see its volume's limits. We thought of three signals for the disk being full:

- **The log's latency.** On one busy CPU that mostly measures the CPU, and would slow checkpoints just when they are most needed. Not built.
- **The kernel's counters for the device.** A container may not see them, and several nodes may share a device. Not built: the node counts its own calls.
- **How long each slice of background work takes.** Built. The background rests for as long as a slice took, which suits a disk that slows smoothly. A slice of over 30 ms cuts the pace, which
  suits one that stops until its next tenth of a second. In a model of such a volume the first version stalled in every period, since the pace grew back within 100 ms. It now grows slowly for 5 s after a stall.

Every write is handed to the disk at once, so the kernel's dirty pages stayed at 1 to 3 MB.

## A cold start

The full rate meets sleeping firms and an empty page cache.

| | p99 holds from | Refused | Mean read |
|---|---|---|---|
| After a miss, fetch 32 KiB around it | 40 s | 209,799 | 14 KiB |
| Fetch 48 KiB *before* asking the cache | 11 s | 24,438 | 43 KiB |
COLD

The first was meant to read 32 KiB at a time. But asking whether a page is cached (`RWF_NOWAIT`) starts reading it, so the rest came in two more operations.
What was still refused came from the SQL thread: after 16 databases were waiting for the disk, the next held up all the others. Now 256 may wait, and what is bounded is the reads.

## A disk of 500 operations and 20 MiB a second

| Offered 15,000/s from cold | Acknowledged | Unknown | Hand-overs | Longest wait of a firm |
|---|---|---|---|---|
| Calls queue for up to 15 s; 12 reads at once; early checkpoints | 2,157/s over 200 s | 262,421 | 2,450 | the whole run |
| Refuse once a call has waited 6 s; reads limited by their latency; late checkpoints | 10,216/s over 240 s | 0 | 220 | 9.9 s |
SLOW

The second mean flatters it: the node was still filling its memory with deltas, and took 1.86 GB. Writes are now refused from seven eighths of the memory for deltas instead of from all of it.

Waiting out a cold start and refusing quickly on a slow disk are the same situation for the first seconds. What tells them apart is how long a read waits.
