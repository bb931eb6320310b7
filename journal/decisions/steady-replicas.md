# Steady replicas

A replica that only appends and commits, within one term and one configuration of up to three voters, has no `RawNode`. Package `multiraft/steady` takes its place,
and on any other input makes a `RawNode` that stands exactly where the replica does.

## The problem

[An entry cost 16 to 20 µs on each replica](../measurements/cost-of-an-entry.md), and made half of a node's garbage. Half of that was etcd/raft: every field of a message is a pointer,
each step walks maps, and a group's two dozen objects have left the caches between any two steps.

## The design

- **A follower** takes heartbeats, and appends of ordinary entries at the very end of its log, as the frame is read. It acknowledges once for each batch of the log.
- **A leader** keeps `Match` and `Next` for each voter, commits at the majority, and numbers its own checks for reads. A voter that cannot be reached is *silent*, so groups stay steady while a node is down, when the CPU is shortest.
- **Leaving.** Raft can only start as a follower whose log is durable. So the new `RawNode` is shown the log as it was, wins the election that the replica did win, and is told the entries and acknowledgements since. A dormant leader used to resume by a simpler form of that, which is gone: it now wakes as a steady one.
- Keepers, forks, room and heirs all come before either path, and are written once.

Three things were easy to get wrong:

| | |
|---|---|
| Raft counts a new leader for all of its log before the election | The leader's own acknowledgement may still be waiting for its keepers. So the election is placed at the last entry that it has been counted for, and not at the last that is durable |
| Each `RawNode` numbers its checks from one | Every change of path begins a new epoch, which heartbeats carry. A check that is pending is asked again. The simulator found that the very answer which ends an epoch still confirmed a check of the next |
| An earlier prototype lost changes of configuration | A follower looks at each entry's type twice: as it appends it, and as it applies it, since it may have become steady in between |

## Tested

`TestASteadyReplicaStandsWhereRaftWould` runs each replica of a cluster twice, plain and steady, on the same random inputs, with loss, repeats, elections and changes of configuration.
After every input both must have the same term, vote, log, commit, applied entry, progress of each voter, and promises. It found two differences as it was written, both in where a resumed leader probes.
The simulator has five planted bugs for this path. Of 20,000 seeds at b5668889, 19,999 passed. In seed 4677 the check was wrong: two disks had been restored together, and a third node set a replica aside
rather than give up an uncommitted tail, as it is meant to. The check now excuses just the replicas that had such a tail then, until it is committed, and the seed passes. A first version excused the whole node for good, which a second reader found too loose. The next also excused a false alarm, and ended its excuse only at one acknowledgement in 200; a third reader closed both.

One bug got past both, and was found by reading. A resumed follower's commit index was replayed as an empty append, and Raft answered it. So a follower that had only heard a heartbeat could vouch for a deposed leader's entries.
It is now replayed as a heartbeat (cb17876a). The simulator has since learned to compare every acknowledgement with what that term's leader has shown the follower, and finds that bug again at seed 342.

## What it gains

Five secure nodes of one CPU, in memory, wide. The other design, Raft with its surroundings as they were, is the parent of e07441dd.

| At a tenth of the size, 15,000/s, one run each | Raft | Steady |
|---|---|---|
| Engine, Raft and log, µs a write | 76 | 46 |
| Applying; the collector | 11; 5.5 | 15; 2.1 |
| p50, p99 in ms | 27, 397 | 16.5, 120 |

The path was then switched on and off under one load, at a twentieth of the size and a fixed pace:

| µs a write | Raft | Steady | Saved |
|---|---|---|---|
| Three nodes, 2,400 databases, 9,000/s, rounds of 4 ms, 9 s each | 242, 243, 247 | 224, 210, 197 | 14% |
| Five, 6,000 databases, 12,000/s, rounds of 2 ms, 5 s each; the audit was cut short | 308, 308, 302 | 291, 274, 276 | 8% |

**A failover.** At month end on small reference nodes, a killed node's busy databases wrote again after 214, 207 and 206 ms with Raft, and after 155, 297 and 166 with the path. All but the last ran beside other work.
Resuming takes 19 µs in a follower and 49 in a leader. When every replica of the three nodes above had to at once, p99 was 113 to 215 ms for those two seconds. A failure makes only the lost leader's groups do so.
In the wide shape, with 2,400 databases at 8,000/s in memory, the worst ten seconds of a kill had a p99 of 69 and 121 ms with Raft, and 133 and 64 with the path.

Prefetching what a follower applies took the first row to 40, in a later run on three nodes. At half size those held 9,000/s, which stands for 15,000 on five, for 70 s with p50 14 ms and p99 69.

## What is left

No function of the 40 µs is over 3.5. Prefetching and the map of groups are 5.3, decoding frames 3.9, appending to the log 3.1, and acting on a sync 3.3: each is mostly a first touch of cold memory.
An entry is visited nine times on its three nodes, with SQL between any two visits. We found nothing there that would save more than about 1 µs, so our own half was not cut further.
