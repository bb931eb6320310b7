# Relieving a full or hot cell

**The problem.** Shares counted names, and a newcomer went wherever there was room. With 21 real nodes and one full cell, status advised a new node; three were added, and none joined that cell.
In a model, taking a tenth off one cell needed a median of 2 joins at 21 nodes, 11 at 98 and 113 at 994.

**The design.** Each cell has a weight and a pressure in the topology. Its steward works the pressure out from the reports that the cell exchanges anyway, and writes only when it changes.
A pressed cell gets the next node, and its weight falls by as much as the node would have raised its share. With no new node it lowers its weight by a tenth at a time.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows the figures | Each cell, and it records one of three grades | Asking every cell at each join costs 143 calls at 1,000 nodes. Exact figures in the topology would make a version every few seconds |
| What to level | Nothing, until a cell nears a limit | Levelling bytes or calls moves data for ever, and month end would undo the rest of the month |
| What "full" is | The replicas' part of the space that they may use, from 75%. Five nodes can rebuild one only below 80% | The disk's use counts the log and other programs' files |
| What "hot" is | The mean of the cell, from 90%, for 30 s | By the busiest node, one large tenant would make its cell give away all the others. Our first bound was 85%, which a node reaches at moderate load by answering sooner |
| The weight | One number, which both the operator and the cluster set | A second one for the cluster is harder to read. A weight that recovers by itself brings the load back before the next month end |
| Moving one tenant | A shard one hash wide | A list of exceptions is cheaper, but the name's row stays in another cell. The tenant then needs two cells, and a proxy's map misses it |

A join alone would not have helped: a cell of eight is due 8/7 of the names of a cell of seven. So the lowered weight is the relief.

**Measured** in the simulation, with 21 nodes in three cells, as heavy replicas for each node of the burdened cell:

| | Before | With one new node | With none |
|---|---|---|---|
| Full | 76 | 66 | 63, after three steps |
| Hot | 54 | 47 | 45, after three steps |

On ten real nodes with disks of 256 MiB, none of a full cell's 42 databases could grow. The eleventh node joined that cell, and 20 s later all could.
Among 994 nodes, each of three joins in a row took more than 7% off the pressed cell (`topology.TestOneNodeRelievesAPressedCellAmongAThousand`).

**Limits.** Shards never merge, so each name that was ever moved leaves two. A cell sheds ranges, not its heaviest tenants; `db move` is for those. Heat has been tried only in the simulation.

## Details that the manual leaves out

These hold for 0.2.0.

### Growing and shrinking

| Pressure | Replicas take this much of their space | Or the CPUs are this busy for 30 s | Effect |
|---|---|---|---|
| `tight` | 64% | 84% | It is given no more names, even with a new node |
| `pressed` | 75% | 90% | The next node joins it. Otherwise it gives up a tenth of its weight each time that it has been at rest for a minute, down to a quarter of the highest |

With three zones the fullest counts. A node that refuses calls counts as fully busy.
