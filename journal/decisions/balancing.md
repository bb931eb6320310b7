# Repair and balancing without a planner

**Problem.** Replicas and leaders must stay even, dead nodes must be replaced, and no node may be one
that all repairs pass through. Idle, it must cost nothing per group.

| Option | Why not |
|---|---|
| One planner for the cluster, or a steward for each cell | It needs an election, and either every group's state or a protocol to delegate to the leaders, who alone can change a group |
| **Every node plans for the groups that it leads, from the same reports** | Chosen. The rules are pure functions. The risk is that all correct the same imbalance at once |

`placement_test.go` runs the worst case: all nodes plan from identical figures and see nothing of each
other. It requires that the moves stop.

## What went wrong

- **Overshoot.** Each node counted its move as if all had made it. With a small gap that count crossed
  over, and the node then planned the opposite move: 10,572 changes where 98 replicas had to move.
  The count is now capped at half the gap, and nodes draw lots for the last few moves.
- **Counting files.** A wiped node has none and would attract everything, and a move counts twice while
  it lasts. So replicas are counted where their groups *want* them, as reported by the leaders.
- **Balancing during elections.** After a restart with 100,000 databases the leaders' counts did not add
  up, and needless moves began. A cell is now balanced only once its nodes have stayed the same for 2 s,
  and its leaderless or new databases are under 5%. Repairs do not wait.
- **Moving quiet databases first** looked kind to p99. But a new node then holds no busy replica, and
  can never be handed any load. They now move in random order.
- **The pace.** Each leader has up to 32 moves and 64 MB in flight. Draining a sixth node at 2,000 writes
  a second (2,000 databases, scale 0.05, six nodes and the generator on three CPUs) took 7 s, with a worst
  10 s p99 of 171, 111 and 141 ms. At a quarter of that pace it took 21 s, with 37 and 41 ms. A busy cell
  now uses the quarter.

## Load

A node that leads a quarter of the mean more than the lightest, for 3 s, hands busy groups over until it
is at the mean, and then waits 6 s, since the receivers' averages start from zero. A transfer must leave
the two nodes clearly closer, so one hot database stays put. Counts are levelled with quiet groups, and
with busy ones only towards a lighter node, so the two rules cannot undo each other.

With all busy databases led by one of five nodes, no node led over 30% of the load after 10 to 15 s
(six runs of `TestBusyLeadersAreSpread`, three shared CPUs). One earlier run on starved CPUs took 53 s,
when gaps under 100 commits a second were ignored; that floor is now 25.

At 30,000 writes a second a quarter is too much: by the profile it is a tenth of a node's CPU, and the busiest node decides what the cell holds. The gap that is left alone now
shrinks with the load, as chance does: six times the root of the mean, between 6% and a quarter. That is 10% at month end and 7% at twice that. In one run at 32,000/s it made 50 hand-overs in the
first 21 s, and none in the next 72. Its gain was not measured by itself.

## Calls on the directory kept tenants from a node

`elastic.TestGrowAndShrink` once waited two minutes for a node that led 39 of 300 databases, at a load of 147 calls a second against 111 to 138. We suspected the penalty for refusals. But the status shows the load without it,
and the figures add up otherwise: 2.1 calls a second for each tenant, and 30 for each of the four shards, which the test asks all the time. That node led two shards. Leaders were counted without system databases and load with them.
So it could take no busy tenant, and a shard was too heavy to move: 30 is more than 0.6 of a gap of 36.

| Option | Outcome |
|---|---|
| Ignore larger gaps | Only moves the rate at which it happens |
| Leave system databases out of the load | One node could keep all of a cell's busy shards |
| **Level the two loads apart, by the same rule** | Tenants end even wherever the shards are. A node that leads two busy shards hands one on |

A node with a busy shard now has that work on top of its share of tenants. If that is too much, the penalty for refusals takes tenants from it.
With both builds side by side on crowded CPUs, the six nodes were even after 9 to 56 s before (8 runs), and after 9 to 16 s since (11 runs). `survey.TestCallsOnTheDirectoryDoNotKeepTenantsFromANode` has the figures of the failure.

## Idle cost

A round looks at groups only if the cell's reports have changed. With 60,000 replicas a node, idle CPU
was 1.13 to 1.18% while nodes asked each other every 2 s, and 0.86 to 0.95% once a quiet cell dropped to
every 15 s. It was 1.0% with no databases at all, so what remains is pings and the Go runtime. The
node that runs migrations paid 0.6 to 0.8% more for reading the root twice a second; without migrations
it now looks at its own replica's index first.

## A rolling restart overshot

A node that had just restarted was given 5,400 calls a second where the mean was 4,100. A group's load was an average over four
seconds that began at zero with each new leader, so the node looked empty for seconds after it was full. And plans, which take 5 s
to carry out, went on while the next node gave all its groups to the same place. A young average is now divided by the part of its
memory that it has filled, which let the wait after shedding fall from 6 s to 2; and a plan ends when a node comes, goes or begins to
stop. In the next run no node passed 4,900.
