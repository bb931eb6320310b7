# Backup beside the load

**Decision.** Backup moves each byte once at each step, and leaves neither garbage nor cached pages. Work that nobody waits for goes slowly and evenly, and at its old speed as soon as somebody does.

**The problem.** With backup, five reference nodes at 30,000 writes a second refused 2.5% in five minutes, mostly within one minute. Nobody had profiled that.

Unless it says otherwise, a run has three secure reference nodes, 240 busy firms of half the size, 18,000 writes a second for 320 s, and a directory as the bucket. Disks of 10 GiB bring a regrouping at 230 s, and keys expire from 130 s.
The host took under 1%, but other benchmarks ran on the machine's other cores. That alone moved p50 between 20 and 100 ms, so shares of the CPU say more here than latencies. Every audit passed.

## What the profile showed

A node at that rate has a few points of its CPU to spare. Anything that takes those for a second raises the latency, and clients then open some 700 more connections to each node.
Their handshakes and sockets take another 4 to 8 points, so the trouble outlasts its cause by 10 to 30 s. All refusals were for want of CPU, and none for the disk, the log or memory.

| What fell due | What it took | Median p99 of a second with it, ms |
|---|---|---|
| Nothing | | 104 |
| A pack, every 5 s | 1.8% on average, in one burst | 160 |
| A collection | Every 25 s, and every 10 during a regrouping | 139; 212 with a pack |
| A regrouping, for 75 s | 3.4% more | 194 |
| Checkpoints above 9% | 5% on average | 123 |
| The first expiry of keys | All firms within a second, and then in waves. Each now has its own period | Refusals |

Folding, the scrub and the kernel's reclaiming took 0.1% each. The saver's walks and reports took 0.7%, with a status every 3 s and each node scraped every 4. The archive's record of how far it is whole is a small part of those.
But the reports were [wrong under this load](../bugs/busy-backup-seems-behind.md).

## Each change

| | Before | After |
|---|---|---|
| **One pass.** A regrouping authenticates as it uploads, and looks for sound copies only after damage. Streams share their buffers, and a pack is read from its sections with no pipe between | | |
| Garbage, MB/s; during a regrouping | 21; 34 to 43 | 13; 15 |
| CPU for sending packs, %; more during a regrouping, in all | 0.7; 3.4 for 75 s | 0.4; 3.0 for 60 s |
| Median p99 of a second with a pack; with a regrouping | 160; 194 | 128; 143 |
| **Not kept: packs are spread** over up to 1.5 s, and begin sooner by as much. Switched every 20 s in one run | | |
| Seconds of 144 with p99 above 150 ms; the 90th percentile of their p99s | 56; 330 | 45; 276 |
| The same at 9,000/s on robbed cores, of about 150 seconds each | 3; 108 | 12; 126 |
| **A regrouping goes 1.5 times as fast as packs come,** and not four. The second run also has other changes, and no key expires in it | | |
| CPU meanwhile, %; for how long | 3.0 to 3.7; 60 s | 1.0; 135 s |
| Median p99 of a second with it and no pack; with neither | 131; 89 | 84; 70 |
| **A routine base goes at 4 MiB/s.** All were made to fall due together, at 15,000/s and 0.15 of the size; one run each | | |
| CPU at the peak, % | 20 | 5 |
| p99 of the worst 5 s, ms | 218 | 163 |

The benchmark never needs a routine base, since its files grow half as fast as their changes. But a week after `backup start` all databases need one together.

A regrouping now begins at three eighths of the spool instead of half, so the spool's peak is about the same.

**Spreading the packs lost.** It was built in 6ef132ff, and removed after the runs below. A busy node then made up to two fifths more requests. On robbed cores a pack is half as large, and no gain showed. Most slow seconds there lay in one turn, in which one node after another was saturated although backup took 3 to 7% of it. We did not find why.

## The bars are not shown

One run each, with the default lifetime of keys. Three nodes at these rates have the load of five at 30,000 and 15,000 a second. Neither ten minutes nor five nodes at full size were run.

| | p50, ms | p99 | Refused | Lag: median, worst | Stolen |
|---|---|---|---|---|---|
| 18,000/s, before; 320 s, with keys expiring | 52 | 369 | 14,711 | 77 s, 331 | 0.3% |
| 18,000/s, after; 400 s | 34 | 189 | 11,851 | 3.2 s, 5.0 | 0.3% |
| 9,000/s beside a process that takes a quarter of each node's CPU in bursts of up to 8 ms; 330 s | 27 | 114, and 397 in the worst 10 s | 554 | 3.8 s, 5.5 | 0.2% |

**What stands in the way is CPU.** At 18,000/s the nodes idle for 4 to 6%, and backup now takes 2%, or 3 while it regroups. The refusals came in three spells of 3 to 6 s, each at one node with no idle time.
One began with a regrouping, one with a collection, and one with nothing that the profile shows. 40,000 a second was not tried.

## What it costs

A regrouping can keep a node from looking at the bucket's packs for four minutes.
Bases come a sixteenth sooner.

## Not done, and wrong guesses

- We suspected the page cache. At half the size nothing showed that. The spool and a directory's objects are now evicted all the same, which was not measured apart.
- The one pass hardly cut a regrouping's CPU. Two thirds of that are the kernel's: reading the spool through the page cache, and writing the object.
- Backup could share [the checkpoints' allowance](even-checkpoints.md). But that is 12%, more than such a node has to spare, and it knows no deadline.
- Only a directory was measured. S3 adds MD5 and TLS for every byte.
