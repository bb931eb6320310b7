# "Healthy" beside a failed migration or a cell in one zone, and a silent cell counted as nothing

Status: fixed

## What happened

- A migration failed in one large database, which then got no later one. Status said "Healthy", and no metric or alert covered it.
- Thirty nodes joined zone by zone, and one cell became `abbbbbb`. Status said "Healthy"; losing zone b stopped 333 of 1,500 databases.
- With a whole cell down the verdict was right, but `"unavailable"` was 0, and the cell's databases left the total.

The verdict was built from replicas and nodes alone, and its counts from what had answered.

## Migrations

A migration that a database has refused, or that its trial has paused, makes the cluster "at risk" until it is retried, skipped or withdrawn. A warning would
have left the exit code at 0, which is what scripts and the alert on the level go by.

Asking the root and every shard at each poll of the console would keep them awake. The answer is kept for as long as the system databases' applied indexes
stand still, as the directory's checksums are, and for a minute at most.

## Zones

There are two checks, because neither implies the other.

| Check | Catches |
|---|---|
| Each database, system ones too: do its voters keep a majority without any one zone? | Replicas that have not spread yet, or cannot for lack of room; three of a shard's five replicas in one zone. It names the databases |
| Each cell: has it three zones, and three nodes outside each, or two of three? | A cell that is still empty; and `abca`, whose databases span three zones, but whose last two nodes stop when the others fail at once |

A cluster whose nodes all have one zone, or none, is not judged. It would be at risk for good, by a loss that everybody knows to be that of the whole cluster.
Two zones are judged, and are never healthy: a majority of three is always in one of them. Cells do not yet mend their own zones.

## The count

| Option | Outcome |
|---|---|
| Say only that the counts are incomplete | True, but `"unavailable": 0` stays, and a program that goes by it sees nothing |
| Keep each shard's count in the root | Exact, but creations would have to write to the root, which cells exist to avoid |
| This node's last count | Exact if it is recent. A node that was asked only when the cluster was new says 0 |
| Estimate from the shards that answer | Names are hashed, so its error is about the square root of the count. It needs no state |

The last two are combined: the last count, unless it is over four standard deviations from the estimate. The reply says `"incomplete"` and how many are `"estimated"`.
Nothing is estimated for a cell with fewer than three silent nodes, since each of its databases then has a replica in reach.
