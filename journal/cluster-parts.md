# The control plane as parts, and its simulation

`cluster` only wires together packages that each own their state and their calls, over an engine and a network that are interfaces.
The parts keep their goroutines. They are simulated as they are, on Go's simulated clock, over a model of the engine.
The model knows the truth about every group, and fails a run when a replica is destroyed that its group still needs.

**The problem.** `Cluster` had about 140 methods in 29 files, and any could change any field. It is the code that deletes replicas, and only
tests of real processes ran it: a few dozen schedules, in three minutes.

**The parts** are in [the architecture](../docs/architecture.md#the-control-plane). The code was moved by a script, function by function, and changed afterwards.
A part calls only those made before it. The few calls the other way are functions that it is handed, such as the janitor's sweep.

| Option | Why |
|---|---|
| Rewrite every part as a step function, as the engine is | A seed would replay exactly. But a creation or a rescue is a dozen calls in a row, which would each become a state machine, in the code where a slip costs most. Not built |
| **Keep the sequences, and make the decisions pure** | Chosen. `proof`, `placement`, `health`, the topology's handovers, the keeper's `timing` and the janitor's `schedule` do no I/O and have their own tests. Founding and the order of a rescue's steps are still mixed with their calls |

So a seed fixes the faults and the clients, but not the order of goroutines. A failure prints its history, and may take several runs to come again.

**The model** commits an entry at once on the members that the leader reaches. Others keep an old configuration and an old log, from which a rescue
goes on: the directory's SQL runs on SQLite, and is replayed up to that entry. A removed replica is told only half of the time. It has no files, no
sleeping groups and no lost majority that goes on serving. The faults are kills, cuts, cold starts, joins, drains, removals, a wiped disk, and lost nodes
with a rescue from one that was away.

**Can it fail?** Three bugs were planted, and 40 seeds run on each.

| Bug | Seeds that failed at first | With a fault aimed at one shard, and busier clients |
|---|---|---|
| Destroy what the directory does not list | 1 | 19 |
| Give out a name without asking the nodes, after a rescue | 0 | 6 |
| Destroy a replica that a rescue has dropped | 0 | 5 |

Two of the 40 in the last column also failed with no bug planted. A deleted database had come back, as [the guarantees](../docs/guarantees.md) allow,
and the simulated operator did not yet run a second rescue.

**What it found.** A deletion told the nodes that its caller had looked up and those in the tombstone. If the group had passed through other nodes
meanwhile, their replicas stayed until the next sweep (`TestADeletionReachesANodeThatTheGroupHasPassedThrough`). Two more are in [cells-alone.md](cells-alone.md).

**What a node costs.** Over 30 s, with 20 databases a node, each created in its own cell. Raft's traffic is not counted. Links are the nodes that it
exchanged anything with. These are means; around a restart, of that cell.

| | Links, 50 nodes | 250 | Calls, 50 | 250 | KB, 50 | 250 |
|---|---|---|---|---|---|---|
| Filling | 13 | 14 | 994 | 976 | 684 | 670 |
| Idle | 10 | 10 | 27 | 28 | 27 | 28 |
| Cold start | 23 | 25 | 198 | 188 | 215 | 211 |
| A restart | 11 | 11 | 246 | 270 | 273 | 295 |
| The root's cell lost | 9 | 10 | 27 | 28 | 28 | 28 |
| A join | 22 | 14 | 377 | 153 | 437 | 358 |

The mean hides the nodes that hear from all: the busiest had 249 links while filling and at the cold start, against 49.

    go test ./internal/cluster/simulation -run Costs -v -nodes 250
    go test ./internal/cluster/simulation -run Faults -seed 1 -seeds 1000 -timeout 0
