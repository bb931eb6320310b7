# A thousand nodes that cost no more each than fifty

**The problem.** The simulation compared the *mean* cost of a node at 50 and 100 nodes, and passed. But its busiest node had links to all 99 others while filling and at a cold start,
and at 1,000 nodes it had not formed after 11 minutes of CPU, 59% of which went on copying the topology.

**Now** 1,000 nodes that start together are at rest after 24 simulated seconds and 54 s of CPU. These are single runs of the real control plane on a model of the engine, with 20 databases a node,
so Raft's frames are not counted:

    go test ./internal/cluster/simulation -run CostsTheSame -nodes 1000 -v     # six minutes, 3.6 GB

![The busiest node's links, calls and bytes](../plots/thousand-nodes.svg)

A second run formed in 48 s of CPU. Its worst ratio was 20 links against 14, while filling.

**Status is not flat.** Each node answers one question from its running sums, and only cells with trouble are asked more. But the answer lists every node, so the one that is asked hears from every cell, and reads
each shard that has changed or that it has not read for a minute: 299 links and 2.3 MB among 1,000, against 22 and 0.15 MB among 50. Shard leaders could send their checksums with their sums, which would halve the links.

## What each change gave

| Change | Before | After |
|---|---|---|
| A node fetches what has changed in the topology | All of it, 86 kB or more at 1,000 nodes | Under 200 bytes for a join |
| It saves those changes beside `cluster.json` | The whole at each version | The whole once an eighth has changed |
| A creation goes by its shard's copy of the migrations | Filling, the busiest of 100 nodes: 99 links, 4,195 calls | Of 150: 16 and 1,617 |
| A start greets the seeds of other cells only if nobody else answers, and only the root's cell reads the root | Cold start, of 100: 99 links | Of 150: 45 |
| The root lists the shards whose copy is up to date | Those 45, and 57 around a join | Of 300: 26 and 23 |
| Versions spread by a call of their own, and wake a keeper only if its cell is concerned; a new cell takes half of a surplus and passes it on (measured together) | Forming 150: 32 s, and 19 s of CPU | Forming 300: 22 s and 14 s |

Hints about system databases now share commits at the root's leader, where each cell used to race the others with the whole document. That was not measured by itself.

## The choices

**Changes without a history.** A log of recent versions must be bounded, and is empty after a start. Instead each node and shard carries the version that last changed it, so any copy can answer for any
older one. A checksum of the result catches what that cannot know: documents of earlier releases, and two documents of one version after a rescue. The node then fetches the whole.
Giving each node only its own cell's part would save memory too, but any node must route any name, and 200 kB is not worth that.

**A copy that can be trusted.** Copies of the migrations could lag a release by half a second, which was fine as a fallback. As the usual source, a database created just after `flotilla migrate` would lack its table.
A lease would need clocks. So a copy says whether anything was waiting for release when it was made, and nothing is released until every shard has a copy from after the submission.
While a migration is on trial or paused, and for a held name, a creation asks the root as before.

**An author that dies with its version.** Each cell's steward read the root after a start or a death, in case nobody had been told of the last commit. The root's leader sees its own index move, and can look for nothing.

**A wrong guess.** We took the size of the topology for the whole cost of forming. With that gone, 150 nodes still took three times as long as 50: the first cell had all names, and can split only one shard at a time.

## No call waits for a split

`elastic.TestCellsSplitAndMerge` failed now and then on starved CPUs, because a lookup waited for a split for longer than a call's 3 s. The router caches routes and copes with old ones anyway. So it now takes a live
row from the shard that is handing it over, and only "no such database", creations and deletions wait (`simulation.TestNoCallWaitsForASplit`).

## Details that the manual leaves out

These hold for 0.2.0.

### What still grows with the cluster

- Each node keeps the list of nodes and shards, at about 150 bytes for each, and hears of every change to it.
- Listing, `status`, rescues and removals ask every cell. Usage, the backup's status and the revocation of a token ask every node.
