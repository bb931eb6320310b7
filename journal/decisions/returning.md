# A node returns, restarts or is rebuilt under load

**Problem.** At 15,000 writes/s a returning node cost the cluster its p99, as did rolling restarts.
[recovery.md](recovery.md) has the mechanism; this is about its pace.

Unless they say otherwise, figures are from five one-CPU nodes (Xeon, beside other work) with 6,000 databases
at `--scale 0.5`, their data **in memory**, and a log limit of 2 GiB. Each is one run, and p99 is that of the worst
10 s, in ms. Other work on the machine made single seconds noisy: a node's CPU sometimes went to 100% for a
second or two while it did less than before, with no fault in progress.

## What was wrong

Each was found in the nodes' metrics, sampled every second.

| Cause | How it showed | Change |
|---|---|---|
| Recoveries ran in the order of their offers, so **one supplier got the whole budget** | It sent 30 MB/s more than its peers, reached 98% CPU and refused calls | A queue, slots and a pace for each supplier |
| **Replay ran flat out** on a node that was already a door for a fifth of the clients | 95% CPU for three seconds | Replay has a pace, and yields to files that a request waits for |
| **Routes came in waves**: 400 lookups, 64 at a time | p99 379 in the first second after a start; 131 and 95 afterwards | 512 at a time |
| **Leadership came back in a burst**, heaviest first, to a node that had filled all its memory for deltas | On a real disk: 3,600 calls/s within 2 s, 92% CPU, p99 432 | Load changes hands over 5 s, and a node keeps room for a leader's pages even while it leads nothing |
| A node that was stopping **handed all its busy groups over in one round**, at random | Single seconds of p99 up to 322 | A few per tick, to the follower that runs fewer calls |
| A group's entries were **read from the disk one by one** | Memory hides it. Cold, 30 MB took 1.2 to 1.4 s and 260 to 350 ms of CPU (`BenchmarkCatchUp`) | All are asked for at once: 0.10 to 0.13 s, and 80 to 100 ms |
| **Opening the log** waited for the kernel's read-ahead | Cold, 640 MB took 1.3 and 1.9 s | It reads ahead itself: 0.63 to 0.78 s. A clean stop shrinks the log first |

Three more were mended from reading the code, without proof that they mattered. Every node swept all its replicas
three seconds after a peer's return, and now takes 15 s over it. Counts taken amid hundreds of hand-overs could pass
for uneven replicas. And a leader that could not hand over took calls until the moment it stopped, which leaves the
last of them unknown. An earlier rolling restart had 127 unknown calls; none of the eight here had any, with
or without that change.

## The pace

A fixed rate must be low enough for the busiest machine. Spare CPU alone gives nothing when it matters, since four
nodes at month end have none. So there is a floor, which rises to 2.5 times while the CPUs concerned are under 70%;
each frame carries its sender's figure.

The floor follows from the bar. While a node pulls at *r*, the groups that it has not reached yet go on falling
behind, at up to *w*, the rate at which its log would grow. After *a* seconds away it is level in
*a*·(e^(*w*/*r*) − 1). At 15,000/s *w* is 22 MB/s, so 32 MiB/s should take 28 s, and took 30. At 20,000/s that floor took
51 and 103 s: suppliers finish unevenly, and once the log has moved on they must send files. The floor is now 12 MiB/s
from each peer and 48 in all.

Later, on separate machines with no CPU to spare, that floor took the suppliers to 90 to 98%, and the worst 10 s of a return to 639 ms.
The pace now falls to three fifths of it above 82%. The next return there had 266, no worse than the time away, and was level in 32 s
instead of 25. A quarter of the returning node's CPU went to the first touches of its heap, which that hypervisor makes dear.

## Wrong guesses

- **That pacing by CPU would mend p99.** The total rate was never too high; its distribution was. Spare CPU only shortens things.
- **That CPU tells which follower should take over.** A node with more calls gathers them for longer, so nodes with 3,700
  and 5,400 calls/s both showed 60 to 75%.
- **That replay could be slow.** At 32 MiB/s the returning node's log filled before its oldest files were replayed, and it dropped
  what it pulled. Files that hold the log back are now not paced, and pulls slow down near the limit.
- **That catching-up groups fall out of the leader's tail, and that the balancer flaps.** Neither was seen to matter. Steady runs
  had up to eight hand-overs, which mended a load that was uneven from the start.

## Results

| | Before | After |
|---|---|---|
| Back after 30 s: p99; level; leaders even | 248; 30 s; 33 s | 117; 14 s; 24 s. At 20,000/s: 159, missed; 23 s; 26 s |
| Rolling restart: p99 | 176 | 103. Before the last floor: 124, 85, and 164 at 20,000/s, which misses |
| Back empty: p99; level | 138; 149 s | 123; 64 s |
| Resumed after 30 s: p99; level | not run | 126; 33 s |
| Reconnected after 30 s at 20,000/s: p99; level | not run | 111; 51 s |
| All killed: every busy database writes; p99 holds | 2.7 s; 3 s | 2.5 s; 3 s |
| Joining, draining, removing: p99 | not run | 125, 87, 71 |
| A migration at 10,000/s: p99 | 50 | unchanged code |
| Rebuilding on a quiet cluster | not run | 345 MB/s |

The rows for a return after a kill, a rolling restart, an empty disk and killing all are of the last code; the others are from on the way.
Earlier, returns gave 172, ∞ (the full log above, while the machine was also
compiling), 98 (45 s away, so by files), 120, 132 and 101, and 229 at 20,000/s; rolling restarts gave 122 (in a run that a new bug then ended), 156 and ∞ (1,713 refusals by a node that had just restarted).
An empty disk with 120 busy databases of up to 200 MB gave 176, for no cause that was found, and 55 when repeated under a profiler.

At full size on one real disk, before the last floor: a rolling restart 116, with nothing refused or unknown; a quiet rebuild
320 MB/s; and **a return with an empty disk 189, which misses**. That was level after 212 s, and its worst seconds came just after,
as leadership returned while the shared disk took twice as long over all five nodes' syncs.

## Not done

- **An index of the log**, so that a start need not read all of it. Reading it is how damage is found before the node votes. With five
  nodes on one disk it is most of the 5.9 s to the first write after all were killed (8.2 s to the last busy database; measured before the
  read-ahead).
- Two followers of a sleeping group that have both just restarted know of no leader, and elect a new one. A rolling restart has about a
  thousand such elections. No client waits for them.
