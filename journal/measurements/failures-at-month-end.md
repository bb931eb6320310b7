# One failure at month end: each spike, and its cause

**The problem.** [No fault held](../decisions/restarts-under-load.md) p99 under 150 ms in every 10 s, and its causes had been guessed from the series. The benchmark now judges each fault by
[its bar](../../docs/internals/benchmark.md), and a throwaway build logged, every 100 ms, each node's calls, syncs, turns, misses, handshakes and collections, beside `perf`.

## Where it stands

Reference nodes, secure, 15,000/s. **No row has been shown ten times in ten, or three in three.** Times are in ms, and *worst* is the worst 10 s from the second that the bar names.

- *Half size*: the tracing build, on eight CPUs of a crowded machine, after about a minute of load. Audited, but for the pause, which also had no standby yet.
- *Full size*: one cluster on a 32-core machine whose host kept its CPUs waiting, after three minutes of load, which had p99 of 166 by themselves. Time ran out before the audit, so these are only hints.

| Fault | Bar | Half size | Full size |
|---|---|---|---|
| Killed | Writes in 400; worst 150; ready in 3,000 | [341; 142; 521](../plots/fault-kill.svg) | **789**, **402**; 143, 80; 1,016, 926 |
| Paused | Writes in 1,000; worst 150 | [**Just over 1,000**; **196**](../plots/fault-pause.svg) | 893; 103 |
| Cut off | The same | Not run | Not run |
| Rolling restart | Worst 150; nothing refused or unknown | [**647**; none](../plots/fault-rolling.svg). By node: 201, 113, 157, 94, 647 | Not run |
| Empty page caches | Nothing refused; worst 150 | [None; 58](../plots/fault-empty-caches.svg). But the generator dropped 12,575 calls for want of a connection | Not run |
| Power loss of all | A write in 6,000; worst 150 | [**9,000**; 95](../plots/fault-power-all.svg) | Not run |
| A kill in the wide shape | Worst 150 | **The load broke down before any kill** | Not run |

None of these ran long enough for keys to expire, after which each call with a key reads more pages. On five separate machines, without the standby, a kill after ten minutes of load took 1,228 ms and refused 2,259 calls.

## The spikes

Traced at half size, unless said otherwise. Each figure is of one run, and other work on the CPU's cost landed between the runs.

| When | Cause | Now |
|---|---|---|
| 1 to 4 s after a return, up to 1.5 s long | **Mostly the generator.** The handshakes' garbage set off its collection, which with 15,000 connections took 290 to 460 ms. Calls left up to 1,155 ms late, and then in one burst, which the nodes refused | It collects before a fault. The worst 10 s fell from 1,286 to 117 ms, together with the next row but two |
| The same seconds, 400 to 950 ms | The generator again: the second halves of its handshakes kept it from reading replies. It saw a median of 350 ms while the nodes answered in 45 | Its handshakes take turns throughout. A rolling restart's first four returns fell from 561–741 ms to 94–201 |
| The first 12 s after a return | Each file replayed its own entries, one system call each, and the first dragged the whole log in at the disk's limit. The others read their logs for it at 80 MB/s | One paced pass feeds all files, and begins after 2.5 s. By itself that took the worst 10 s only from 1,671 to 1,286 ms, since the generator hid it |
| 15 to 20 s after a return, 400 to 500 ms | Four nodes gave a fifth of the load back within 5 s. The new leader missed the cache 450 times a second, and spent 15% of its CPU on first touches of memory | Spread over 12 s: 160 ms |
| A rolling restart | The next node stopped once the last was warm, but before that had any load. It shares only half its groups with that one, so three nodes led nearly all | It also waits for the load. No election was seen in the last three, so the 28 of the earlier one stay unexplained |
| A new leader's first call with a key, 3 to 10 ms each | The key summaries are in pages that no longer change, and that a follower's checkpoint drops from the cache | A busy follower reads them again after each checkpoint: 0.3 to 1 ms each |
| A new leader's first turns, 80 to 115 ms of each survivor's CPU | The replay of pending deltas | The heir stands by, below |
| A kill's first 60 to 100 ms | The kernel frees the process's memory before it closes its sockets, so nobody knows yet | **Remains** |
| The next 50 to 70 ms, and 30 more | The election, and the term's first commit: six syncs in a row | **Remains** |
| A pause's first second | 400 ms of silence, and then 1,200 calls' backlog on four nodes that were 85% busy | **Remains** |
| The second in which a paused node wakes, 360 ms | Its 3,000 connections each hold a call, and all go on at once. For 100 ms it also takes its peers for down, and refused 150 | **Remains** |
| Single seconds of 150 to 400 ms, at any time | A node's collection, which takes 100 to 370 ms. It shows most while four nodes do the work of five | **Remains** |
| 1 to 3 s after each return in a rolling restart, 160 to 800 ms | Handshakes. In the worst, three nodes' pools grew at once, by 1,900 connections a second. The nodes answered within 320 ms, so calls probably waited for connections | **Remains** |
| Empty caches: the first 6 s | Each node misses the cache 2,000 times a second, and its rounds, which share the CPU with dozens of waiting turns, take up to 200 ms | **Remains** |
| A power loss: the first write | Mounting ext4 took 5.3 s, before any process ran. Then 0.7 s to open, and 3 s for handshakes and to read the log at the disk's limit | **Remains.** Before the pass it was 9.6 s, for one chosen firm |
| The wide shape, from 50 s of load on | Deltas and held pages reached 800 MB. Elections followed, and a node then spent half its time in collections, two a second, probably at its heap's ceiling. It did not recover. With no standby among so many files, a second run broke down only after 120 s, while the benchmark asked who leads each database. On a quieter machine that shape held without a fault | **Remains** |

## A follower that is cheap to promote

The first posting to a database with 12,000 pending ones applied 74,000 of its 95,000 patches, but needed only 219 of the 4,710 changed blocks. Most patches are on the few pages that every write changes.

| Option | |
|---|---|
| The heir keeps every changed block up to date | It would take as much memory as a leader: at half size about 220 MB a node, of a page cache that the hot files already half fill. Not built |
| The leader sends such a block whole now and then | By arithmetic, a tenth to a fifth more log for half the gain. Not built |
| The heir replays once its leader has been silent for 100 ms | Nothing for a kill, and a collection would set it off. Not built |
| **The heir keeps the plan, and the blocks with 24 patches or more** (`pages/standby.go`) | Chosen |

In `BenchmarkTakeOver`, on a busy machine and with the processor's caches warm, that first posting took 20, 49 and 23 ms, and after standing by 0.7, 0.7 and 0.9. Standing by costs 2.6 to 3.6 µs a posting when done in one go,
which the checkpoint does not get back. It stops above 90% of the CPU, when memory for deltas is short, and among more than 2,048 busy files. Its gain in a whole kill was not measured by itself.

An heir now stays the same unless the shares are uneven, and a node that stops hands over to its heirs. A node that has returned is nobody's heir yet, so what it is given back still starts cold.

**Wrong guesses.** That the replay was most of a failover: it was a sixth to a quarter of the survivors' CPU in that half second. And that the spike at a return was the node's: two changes to the server were made before we looked at how late the generator was.

## The log's span

A checkpoint writes a file's hot pages however few entries it has. So with a span in bytes, the disk's load grows with the rate. The span is now what the log grows in 80 s, between 600 and 1,200 MiB: the short end at 15,000/s, where a return
replays half as much, and near the long end at 30,000/s.

Both ends ran once at full size and 30,000/s, secure, on the 32-core machine, without an audit. These are the 50 s after the first 70. The last column is from an audited run on another such machine, in three such phases.

| | 600 MiB | 1,200 MiB | By time |
|---|---|---|---|
| Acknowledged a second | 28,091 | 12,471 | 27,200 to 29,800 |
| Share of the disks' bytes, % | 60 to 70 | 33 to 54 | 49 to 62 |
| The same in the first 70 s, at about 27,000/s each | 46 to 53 | 36 to 40 | |

**30,000/s held with none.** The nodes' CPUs were full each time, and they read 20 to 45 MiB/s for want of page cache. The long span's run broke down with 64 elections, while the host kept its CPUs waiting nearly twice as long as in the other.
We do not know which of the two did that. So the rule is chosen for the quarter of the disk's bytes that it saves, on thin evidence. The two ends were not compared in the wide shape.
