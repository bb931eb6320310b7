# Cells, and what broke at each size

This is the first design. How databases are given to cells, and how a cell splits, has since [changed](cells-alone.md).

A cell is a label on a node. Joins fill cells to seven, then grow one to ten, which splits into two of
five with the zones dealt out evenly. A cell below five borrows a node or merges. Only labels change:
a leader that finds its replicas in two cells hands over to the cell that has most of them, whose leader
fetches the rest. Filling to nine instead would leave a cluster of cells of five, each one removal away
from regrouping.

New databases go to cells in turn, weighted by their nodes, so cells stay even with no shared figures.
To mend cells that are uneven anyway, each node compares its cell with a random other one every 10 s
or so, and while its own is 5% denser, sends its share of half the difference.

All runs below were processes on one machine, sharing **three CPUs**, on tmpfs, without client load.
They show that the mechanisms work. They say nothing about rate per node.

| Run | Result |
|---|---|
| 5 → 6 nodes, 6,000 databases | 2,899 to 3,028 replicas and 997 to 1,004 leaders a node after 18 s |
| 5 → 25 nodes at once, 3,000 databases | 4 cells and 8 shards within 5 s; 346 to 387 replicas a node after 57 s |
| 100 nodes started at once | All ready after 4 s, in 14 cells. The directory grew from 4 to 32 shards while 12,000 databases were created, none refused; 352 to 365 replicas a node |
| The same, idle, with 16,000 databases | Links to 6 or 8 peers a node; 0.82 to 1.17% CPU |

- **At 25**, moves between cells came in bursts 10 s apart: a cell's own exports changed its count of
  databases, which ended the calm that exporting asked for. Only starting an export needs calm now.
- **At 100**, a creation cost about four times the CPU that it does at five (12,000 took 46 s), with a
  flat profile: its directory writes, three foundings and election share no rounds with others.
  The CPUs were saturated, and nodes took each other for down 137 times. Killing ten nodes showed that
  shards need five replicas ([directory.md](directory.md)).

Known to pass through one node: each creation reads the list of migrations from the root, and joins,
drains and moves of shards write to it. No SQL request, heartbeat or repair of a tenant does.
