# One budget for the disk

**Decision.** All I/O is charged to one budget that starts just below a cloud's default volume, and only background work waits for it.
Clients' reads are let in as far as the disk's queue stays short, and a busy file is read 48 KiB at a time.
When the disk is behind, each database has a share of its writes refused.

Unless it says otherwise, a run is on reference nodes at full size, once, beside other work on the machine.

## The pace

A node cannot see its volume's limits. We thought of three signals for the disk being full:

- **The log's latency.** On one busy CPU that mostly measures the CPU, and would slow checkpoints just when they are most needed. Not built.
- **The kernel's counters for the device.** A container may not see them, and several nodes may share a device. Not built: the node counts its own calls.
- **How long each slice of background work takes.** Built. The background rests for as long as a slice took, which suits a disk that slows smoothly. A slice of over 30 ms cuts the pace, which
  suits one that stops until its next tenth of a second. In a model of such a volume the first version stalled in every period, since the pace grew back within 100 ms. It now grows slowly for 5 s after a stall.

A node that has lately been behind [does not keep to that pace](../bugs/recovered-disk-keeps-its-lowest-pace.md) while its work is urgent.

Every write is handed to the disk at once, so the kernel's dirty pages stayed at 1 to 3 MB.

## A cold start

The full rate meets sleeping firms and an empty page cache.

| | p99 holds from | Refused | Mean read |
|---|---|---|---|
| After a miss, fetch 32 KiB around it | 40 s | 209,799 | 14 KiB |
| Fetch 48 KiB *before* asking the cache | 11 s | 24,438 | 43 KiB |
| And 256 databases may wait; checkpoints begin late (three runs) | 11, 10 and 10 s | none, but see below | 45 KiB |

The first was meant to read 32 KiB at a time. But asking whether a page is cached (`RWF_NOWAIT`) starts reading it, so the rest came in two more operations.
What was still refused came from the SQL thread: after 16 databases were waiting for the disk, the next held up all the others. Now 256 may wait, and what is bounded is the reads.
The nodes then refuse nothing, but calls wait for up to 1.7 s, and the generator dropped 7,466, 7,153 and 8,017 for want of a connection (it has 3,000 to each node). A client would feel those as failures.

## A disk of 500 operations and 20 MiB a second

| Offered 15,000/s from cold | Acknowledged | Unknown | Hand-overs | Longest wait of a firm |
|---|---|---|---|---|
| Calls queue for up to 15 s; 12 reads at once; early checkpoints | 2,157/s over 200 s | 262,421 | 2,450 | the whole run |
| Refuse once a call has waited 6 s; reads limited by their latency; late checkpoints | 10,216/s over 240 s | 0 | 220 | 9.9 s |
| Also refuse once reads are slow; 656c411, for 7 minutes after the import, on a slower machine | 6,289/s | 69,291 | 7,919 | 43 s |

The second mean flatters it: the node was still filling its memory with deltas, and took 1.86 GB. Writes are now refused from seven eighths of the memory for deltas instead of from all of it.

**The third shows that this is not solved.** It took nearly the full load for 90 s, by putting its checkpoints off, and then swung between 2,000 and 6,000/s, with 442 elections and 2.1 GB of memory.
Nothing was lost. We have not found the cause. Our guess is a circle: urgent checkpoints slow the log, a node whose log is slow hands its leaderships over, and each hand-over makes a cold leader.
The next things to try are to ration from the rate at which checkpoints finish, long before memory is full, and to hand nothing over when every disk is slow.

Waiting out a cold start and refusing quickly on a slow disk are the same situation for the first seconds. What tells them apart is how long a read waits.

## What is left is CPU

On five separate machines with the reference limits, 656c411 used a third of the disk and missed the bar: p99 348 ms over ten minutes, and 234 over nine more, with 0.6% and 0.3% refused. A kill took 3.6 s to fail over.
The cores were 84 to 95% busy, of which the node saw about ten points less, since the hypervisor and the kernel took the rest. It therefore spent CPU that was not spare on short rounds. It now counts that, but the full run has not been repeated.
25,000/s held for 100 s on our own machine (p99 71 ms), and failed over ten minutes on a slower one, at 97% CPU and 43% of the disk. Checkpoints take 5% of a node's CPU in a 25 s profile, and took 15% in one of 10 s on the slower machines.

With the deltas in memory the live heap passed the collector's ceiling, and a node collected every 3.3 s, for about 60 ms each. We raised the ceiling by a quarter. That cost 150 MB, and p99 over twenty minutes went from 57 to 53 ms,
which one run each cannot tell from noise.

Three runs of twenty minutes, each followed by an audit that passed:

| Commit | p50 | p99 | Worst 10 s | Refused | µs a write | Beside it |
|---|---|---|---|---|---|---|
| 656c411 | 8.6 | 56.8 | 94 | 0 | 266 | Benchmarks and tests on the other cores; a 25 s profile of one node |
| 10359a4 | 9.4 | 53.0 | 117 | 0 | 268 | The same, and the test suite |
| 542bef0 | 36.6 | **151** | **293** | **3,378** | 296 | Two or three test suites, and a fault checker |

The third also had the worst cold start: it held from 18 s, and refused 13,476. The machine was far busier, but that commit also has the new count of spare CPU and the new share of the cache. We cannot tell which it was. It must be run again on a quiet machine.

Against f167726, alternately, three runs each, with 4e5390b, which also has the [quicker rounds](rounds.md):

| | f167726 | 4e5390b |
|---|---|---|
| In memory at a quarter of the size: µs a write at 15,000/s | 211, 189, 192 | 274, 277, 280 |
| The same at 25,000/s | 154, 145, 148 | 175, 177, 181 |
| Highest rate, in steps of 8 s | 29,000, 42,000, 29,000 | 30,000 each time |
| Failover, ms | 203, 250, 269 | 314, 266, 462 |
| Rebuilding, s | 5.2, 4.2, 4.1 | 5.5, 5.3, 5.6 |
| Level after a kill, s | 2.6, 2.5, 2.5 | 6.6, 5.5, 7.0 |
| Five separate machines, uncapped, at a tenth of the size: p99 at 15,000/s | 96, 81, 77 | 79, 78, 123 |
| Its µs a write | 187, 210, 201 | 245, 243, 239 |
| p99 at 22,000/s | 125, 150, 121 | 109, 156, 117 |
| Its µs a write | 147, 158, 152 | 184, 172, 172 |

So the bar of no more than a tenth worse on a fast disk is missed. At low rates the rounds spend CPU on purpose, but near the top a write still costs 16 to 20% more, and we have not divided that between the store and the rounds.
After each step of 42,000/s the new build also failed the next three, down to 31,500/s, acknowledging as few as 24,652. It seems slow to recover from an overload, and we do not know why.
