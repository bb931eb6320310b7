# A cold route from one poll of the cell

**Problem.** A node's first call to a database read the directory, which takes a round trip to the shard's leader and one from there to a majority. It then guessed the leader, wrongly two times in three.
Among 42 nodes with rounds fixed at 30 ms, such a call waited 8.2 rounds against 3.9. In a large fleet of mostly idle databases, most calls are first ones. The bar was 1.3 times, which leaves one round trip.

## The rule

The node asks all nodes of the name's cell at once. The one that leads the database answers with its group, its replicas and its term, and the call goes straight there. Anything else falls back on the directory.
`route/poll.go` has the conditions, and why a poll cannot lead to an earlier group. They rest on two things that a replica alone lacks:

- **A listing.** A node answers only for a replica that its janitor has seen in the directory, in this process, since the last loss of a disk, and since it was last told to forget the name. The janitor made those readings already: 10 s after a replica's birth, and in a sweep after each start.
  It now also checks a replica that has been moved in, and sweeps after any disk is given up. The listings are also the only index of replicas by name.
- **The whole cell.** Nodes that were given up and still run keep their listings. So all nodes of the cell must answer, and agree on its members, the shard and the losses.

| Option | Why not |
|---|---|
| Send the call itself to a node of the cell, which passes it on; the reply brings the route | Four nodes of seven have no replica, and would still read the directory, or pass the call along a chain. The call would be in doubt at a third node, and the route would come from a cache of unknown age |
| Believe any replica | [It lost writes](../bugs/database-waits-for-the-directory.md) |
| Believe a listing without the rest of the cell | Lost nodes that still run would serve names that they refuse today |
| Read the directory and ask for the leader side by side | Needs no new proof, but takes two round trips: 1.6 times |
| Let the caller confirm the shard's leader, by the terms of a majority | One round trip, and works with a node down. But it is a second way to confirm a read, with joint configurations and keepers to get right, and each cold call still runs SQL at one leader |
| Learn a peer's routes at a start (93ea33b0) | [It showed no gain](first-second.md#a-restart), and did nothing for other cold calls. Removed |

These were weighed on paper, but for the last. A poll never dials: it is made only if the node has heard from all of the cell in the last 20 s, or watches them.

## Figures

42 nodes in six cells shared six CPUs of a Xeon, without TLS and with data in memory. Four nodes each called 500 databases twice, so that first and second calls were mixed in one load of 500 to 1,800 a second.
A proxy before every port added the round trip. Builds ran alternately. Figures are the medians of a first call and a second, in ms, and each run's ratio.

| | 8c37632c | Ratio | With polls | Ratio |
|---|---|---|---|---|
| A write, no delay | 2.8; 1.3 | 2.18, 2.07, 2.14 | 1.4; 1.0 | **1.45, 1.48, 1.50** |
| A write, 1 ms | 9.6; 4.5 | 2.13, 2.10, 2.11 | 5.7; 4.2 | **1.38, 1.37, 1.37** |
| A read, 1 ms | 8.9; 4.0 | 2.28, 2.18, 2.24 | 5.5; 3.9 | **1.39, 1.38, 1.40** |
| A write, 5 ms | 35; 17 | 2.09, 2.06, 2.07 | 22; 16 | **1.35, 1.34, 1.35** |
| A write, 1 ms and syncs of 1 ms; one cluster each | 13; 7.6 | 1.74, 1.74 | 8.5; 6.9 | 1.23, 1.21, 1.24 |
| A write, rounds fixed at 30 ms | | 2.1, in the first experiment | 160; 119 | **1.34, 1.34** |

**The bar is met only where a sync takes time.** A warm call is three round trips: from the client, to the leader, and to a majority. A fourth makes that 1.33.
Less needs the call to travel with the poll, and the leader to run it before it knows that the cell agrees.

Nearly every first call was served by its poll, and went to no wrong node; before, each went to 1.25. With half of the calls cold the nodes used 40 to 50% less CPU, though a poll is 14 messages. The two builds differ in more than polls.
A node's first calls after a restart under load, and cells of nine, were not timed.

**Found on the way.** A lookup that had read the directory before a name was forgotten could still cache its route afterwards. So a deletion without a tombstone could leave a node with a route to the old group. Such a lookup is now repeated.

**It does not end** [the wait for a shard without a majority](../bugs/database-waits-for-the-directory.md). Nodes are down then, and those that are left see just what they would see if the others had given them up.

**Tests.** `route.TestNoColdCallReachesAnEarlierGroupUnderRandomFaults` passes a name on in all three ways, and leaves the earlier groups running.
