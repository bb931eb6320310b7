# Cells that stand alone

A shard of the directory covers a range of hashes and lives in one cell, and the databases that it lists live there too.
Cells are balanced by handing a shard, or its upper part, to another cell; each database's leader then follows by itself.
A cell splits by age, into halves that already hold their databases.

**The problem.** Raft's traffic stayed in a cell, but names were hashed to shards without regard to it. With 20, 40 and 80 nodes, a
restart left each mate with 24, 44 and 66 links, and one creation after another took 57, 111 and 218 ms. With one of two cells down, half of
the other's databases could not be found. The tenth node's join moved 521 of 600 databases.

## What a name maps to

| Option | Why not |
|---|---|
| Fixed slots, a map of slots to cells, and one shard a cell | Moving a slot moves rows between two live shards. That is a second protocol beside splitting, and each rule about a shard that a rescue has taken back in time would need proving again |
| Fixed slots, each a Raft group | Enough of them for 143 cells are thousands of groups to list in a cluster of five |
| A map that each join updates, apart from the shards | A thousand nodes that join together would leave the pieces of a thousand plans |
| **The shard is the unit, and is cut where the balance needs it** | Chosen. A whole shard moves by a label and ordinary membership changes. A part moves by the split that already existed, at any hash instead of the middle |

No rule of [proof.md](proof.md) changed. A handover is a pure function of the topology, `NextHandover`, and waits for a second without joins.
Grown node by node to 1,000, with a handover after each, a cluster has 1,307 shards. A join that splits no cell hands over 0.70 of a node's share on
average, and 1.77 at most. Grown at once, 1,000 simulated nodes have 288 shards in 143 cells. Shards never merge; none is cut narrower than an eighth of a node's share.

Shares are of hashes, not of counted databases. That needs no figures from anyone and works for an empty cluster, but a small cluster's cells
now differ by chance, where they used to be levelled by count. [Weights and pins](relief.md) came later.

## Splitting without moving

Dealing ten nodes into two cells leaves half of all replicas in the wrong one. So a cell's nodes after the fifth are given the upper half of its
hashes as they join, and leave together. In the simulation, with 1,200 databases, a join copied this many times the new node's share:

| | 6th to 9th | 10th, which splits | 11th to 16th | 17th, which splits |
|---|---|---|---|---|
| Upper half first | 0.96 to 1.00 | 2.15 | 1.25 to 1.43 | 2.83 |
| The same, with the boundary put where it will be at the split | 0.96 to 0.98 | 2.80 | 1.17 to 1.43 | 3.43 |
| **Upper half only, until that stalls for 4 s** | 0.96 to 1.07 | 0.94 | 1.28 to 1.42 | 2.09 |

My first guess was that the boundary drifts as a cell gains ranges. Counting showed 429 replicas of the lower half on the new nodes of a cell whose boundary
never moved. The new nodes soon lead much of the upper half, so the old ones ran out of it and gave what they had. The 17th still misses the aim of 2:
in a larger cluster the sixth and seventh node of a cell need more replicas than the upper half has to give them.

## Migrations, and the root

One node of each cell takes a released migration through that cell. It learns of one from a number in the topology, since polling would give the root's
leader a link to every cell. A creation [then](thousand-nodes.md) still read the catalog at the root, because a new database must be judged by a reading from after its creation.
But a node used to rest 3 ms for each node of the cluster between reads, even with the root idle. It now rests for eight times as long as the read took, if that is less.

## What failed

Naming most of a cell as lost hands its shards to other cells, but they did not move. A rescued group goes on wanting its lost nodes, and one that was
"moving" was never sent home, so it kept one replica. A test on real processes showed it; the model of the engine had the rescued group forget those nodes.
With the model corrected, the simulation showed that the root stayed behind in the same way.

## What is not done

- A node that takes calls for any database links to every node, up to the transport's 1,024. Sending them through one node of each cell, with the
  router's relay, would make that the number of cells.
- Every move of a shard's replicas makes a new version of the topology, though [only the change travels](thousand-nodes.md).
- A split whose heir loses all its replicas has no rescue.

## Details that the manual leaves out

These hold for 0.2.0.

### Growing and shrinking

Start nodes with `--join` and `--zone`, in any order. They fill the cells to seven. Then one cell grows to ten, and splits in two, which share any nodes that are down.
A cell that falls below five borrows a node, or merges with another. Cells whose nodes are all up also exchange nodes, or merge, until each can lose
a zone. If the nodes do not allow that, `flotilla status` names the cells. Least data moves if you add to each zone in turn.

A cell that has 5% more than its fair share of the names, or 10% less, hands a range to another or is given one. Its databases move
one by one, and go on serving. If a part of the directory has to be split for that, its upper names cannot be looked up or created until
their rows are copied. Nodes that have used them before are not held up.

### Reaching the right cell

Any node takes any call. One in another cell costs a hop, and keeps a link to each node that it has called in the last 30 s, up to 1,024.
A node's first call to a database costs one more round trip, or three while a node of its cell is down.
Nodes do not redirect to each other, since stock clients would drop their token. There are two ways to save the hop.

**Keep the URL.** `PUT /v1/databases/{name}` answers with a `"node_url"` at a node of the database's cell. It goes on working if the database
moves, but not while that node is down, so a client needs another node to fall back on.

### When a cell is down

| | |
|---|---|
| Its databases | Calls get `NOT_APPLIED`. Its names cannot be created or deleted |
| Other cells' databases | Served as usual, also by a node that has just started |
| Listing | `flotilla db list` prints the rest, names the missing cells, and exits 3. `db export --all` and the plain list of the API are refused |
| Rescues | No disk is given up, so a database in another cell that has lost its majority waits until the cell is back. Do not name a cell as lost to get past that: it gives up the cell's databases |
| Migrations | One that has been released goes on in the other cells. A new one waits, as does the listing of `flotilla migrate`. A withdrawal ends as `OUTCOME_UNKNOWN`: it holds in the cells that reach the root, and must be repeated |

One cell also holds `_root`, which has the list of nodes and the migrations. While that cell is down, no node can join or leave, and no
migration is released. Each part of the directory keeps a copy of the released migrations and of the holds. So a creation in another cell
succeeds with its migrations. It first waits about 5 s for the root only if one is on trial or paused. A restore, fork or undelete always does.

### The routes for cells

- `GET /v1/cells`. [The cells](../../docs/reference/cells.md): `{"cells":[{"cell","share","fair_share","weight","pressure","moved":[NAME],"nodes":{NAME:ADDRESS},"ranges":[{"from","to"}]}]}`.
- `POST /v1/cells/{cell}/weight` `{"weight"}`. [Gives the cell more or fewer names](../../docs/reference/cells.md#placing): 0, or 0.01 to 100. 404 if there is no such cell.
- `POST /v1/databases/{name}/move` `{"cell"}`. Starts to move the database there, and keeps its name there; 0 releases the name. 409 if there is no such cell.
