# Fewer collections

**The problem.** Nearly every second with slow calls [had a garbage collection in it](tail-latency.md). A collection can be made rarer,
shorter or gentler. All runs here are at `--scale 0.1`, in memory, on one machine beside other work.

## Rarer: recycling

A node at 15,000 writes/s allocated 895 MB in 12 s.

| What | Share | Now |
|---|---|---|
| Entries, decoded by followers | 27% | Freed at the end of the round in which the tail drops them |
| Bodies of calls and replies | 25% | Freed by whoever copied them in, once the answer is sent |
| Raft's copy of each proposal | 11% | As it was |
| Raft's messages, and all else | 37% | As it was |

`internal/buffers` keeps freed slices in the allocator's own sizes. Freeing is optional, so only the plain cases free: not a leader's
entries, the pieces of a large unit, overwritten entries, or calls that came through `net/http`.

A use after freeing would corrupt data, so it is made loud. The first bytes of a freed slice are always overwritten, and all of them
under the race detector. A freed entry has no term, and sending, logging or applying it panics. The simulator catches a planted
mistake at seed 2. The door's test failed at once, because its fake router answered with the call's own body.

**Wrong guess:** we first recycled only entries of up to 16 KiB, the most that a store copied. But a loaded node gathers more calls
into each entry, so it was just then that the limit told: 8.6 kB a write, and 6.8 with 32 KiB.

## Shorter: fewer objects

Marking is mostly one cache miss for each pointer, however small its object. A leader's tail now holds each entry as two objects, where
Raft makes five, and its array keeps fewer dropped entries alive. We did not measure this alone.

## Measured

Alternating runs of 40 s at 28,000/s, with the busiest node at 76 to 83%. Counts are over all five nodes, for 33 s.

| | Before, `9877049` | After, `379466d` |
|---|---|---|
| Allocated per write, kB | 15.8, 15.6, 15.7 | 6.6, 6.8, 6.8 |
| Collections | 28, 27, 29 | 12, 12, 13 |
| Mean time of marking, ms | 122, 120, 118 | 88, 97, 90 |
| p99, ms | 132, 148, 132 | 102, 97, 95 |
| Worst 10 s | 160, 231, 208 | 118, 114, 118 |
| Seconds with p99 over 150 | 5, 9, 5 | 2, 2, 2 |
| Refused | 234, 786, 589 | 0, 0, 0 |
| CPU, µs a write | 140, 145, 142 | 135, 131, 131 |
| Memory, MB | 1,030, 1,027, 1,023 | 1,003, 1,017, 1,009 |

**The machine's moods are as large as this gain in p99.** An earlier series, with the limit of 16 KiB, halved the collections (28, 27, 31
against 15, 16, 15) and showed no gain: p99 was 140, 105, 106 before, and 136, 95, 137 after.

| Three times that load, for 8 s | Before | After |
|---|---|---|
| Peak memory, MB | 1,308, 1,264 | 1,308, 1,336, 1,313 |
| Acknowledged a second | 48,383, 38,897 | **33,122**, 44,592, 47,383 |
| Idle for the next 20 s, and 15 more, MB | 174, 187 | 180, 192 |

The run of 33,122 also had 8 elections and 346 unknown outcomes, and the others none. Its writes cost a fifth more CPU afterwards too, so we
suspect the host, but did not show it. Freed slices count as live until two collections have passed, which may be why the peak is higher.

A kill at 15,000/s held (`5f22e22`: worst 97 away, 127 returning). One at 22,000/s did not (0.5% refused). Every audit passed.

## Gentler: one processor while marking

A node of one CPU has three Go processors, and Go marks on each that is idle. So for 100 to 270 ms the rounds had a third of the CPU. The kernel cannot be told
to favour them, since Go marks on whichever thread is free. Now the node starts each collection itself, a little before Go would, with `GOMAXPROCS(1)` until it ends.
Marking then takes a quarter of the CPU for four times its length, which longer rounds and bursts can nearly make up.

[The first try](off-heap.md#tried-gentler-marking) was taken back for want of a clear gain beside a test suite. This time the nodes had CPUs of their own, and it was switched
every 4 s under one load of 32,000/s, secure, in memory, not audited:

| p99 of each phase, ms | |
|---|---|
| Three processors | 168, 120, 241, 181 |
| One | 109, 103, 82, 95 |

While a long read runs, Go collects in its own way, since that read would keep the only processor from the rounds. One processor *all the time* gained nothing:
switching fell by 2 to 3 µs a write, and the total was 253 µs against 245 in the wide shape, and 138 against 137 at 30,000/s.

Telling the pace of a collection as it begins, so that rounds grow at once, gained nothing. In the wide shape on reference nodes, with all five made to collect together in each of twenty
phases of 3 s, p99 was 105 to 194 ms with it (median 156), and 121 to 233 without (161).

**In the wide shape collections are still nearly all of the tail.** In one run of 52 s on reference nodes, most seconds had a p99 of 25 to 90 ms, and each of the seven over 200 had a collection at one node or more.
A profile by twentieths of a second shows why. Beside the collector's quarter, write barriers take another 10 to 20%, for 400 ms, from a node that has a fifth to spare. Both are mostly cache misses
in finding a pointer's span. Followers' work goes on, so the whole shortfall lands on the queue of turns. These did not help, with each node made to collect once in each phase of 4 s:

| p99 of each phase, ms | |
|---|---|
| As built | 135, 241, 97, 251 |
| SQL gets at least as much of each round as the rest | 109, 330, 313, 371 |
| Rounds stop for the first 50 ms of marking | 188, 198, 232, 483 |
| Rounds stop for all of it, 97 to 130 ms | 225, 208, 213, 200 |

What would help is fewer pointers in active groups and open databases, and we found no one large source.

**The ceiling.** Go returns memory promptly only above its limit, so a busy node ends up at that limit plus some 70 MB. With 7/16 of 3 GiB that was 1,474 to 1,505 MB.
Beyond it the garbage was allowed a quarter of the arena too, which gave 1,578 MB at full size. The limit is now 5/12, and the garbage's least room depends on the heap alone.

## Go never begins first

Go begins a collection when 70 to 95% of the room is used, and the node began its own at 68 to 85%. So Go often came first, above all in a failover's burst, or when the limit had just been lowered.
In five traced minutes of 8c37632c with a node away, half of the collections were Go's. Those 40 made 2,267 calls slow, and the node's 42 made 161.

Go is now told a goal and a limit that are larger by half the room, up to a sixteenth of the node's memory, and the node still begins at the true ones. That slack is given only once a third of the room is used,
since Go returns free memory only above the limit that it knows. A prototype with a fixed slack lacked that. The slack is really used only if a node allocates that much in 100 ms.

Old and new ran as nodes of one cluster, in memory, for 50 s at 25,000/s. The two old nodes began their three collections with heaps of 396 to 609 MB, and the three new their six with 379 to 647, none of them Go's.
So that run shows no harm, and no gain: it had no burst. The cheaper entry and checkpoints had by then cut a node's garbage from about 32 to 12 MB a second, so collections came 45 s apart, and not 10.
Of the rest, a call's `job` is a sixth. A TLS handshake leaves about 60 kB.

**Marking more slowly** ended nearly all slow calls in that prototype, but took a patch to Go's runtime, whose quarter is a constant. Sweeping looks like a third of a collection, but it runs only in the gaps between rounds.
A quiet node has 150,000 live objects, two thirds of them for its 3,600 replicas, and no line allocates more than 4% of them.

## Not done

- **A larger heap.** A busy node's already grows to 850 MB of the 900 that it may have. Letting a young heap grow faster would, by the
  trace of one start, spare about one collection.
- **Avoiding Raft's copy**, by proposing a placeholder and swapping the data in. A mistake would commit an empty entry for a write.
- **Dropping a sleeping leader's `RawNode`**, a third of the objects. Raft can only restart as a follower.
