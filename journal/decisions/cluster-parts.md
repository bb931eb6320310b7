# The control plane as parts, and its simulation

`cluster` only wires together packages that each own their state and their calls, over an engine and a network that are interfaces.
The parts keep their goroutines. They are simulated as they are, on Go's simulated clock, over a model of the engine.
The model knows the truth about every group, and fails a run when a replica is destroyed that its group still needs.

**The problem.** `Cluster` had about 140 methods in 29 files, and any could change any field. It is the code that deletes replicas, and only
tests of real processes ran it: a few dozen schedules, in three minutes.

**The parts** are in [the architecture](../../internal/README.md#the-control-plane). The code was moved by a script, function by function, and changed afterwards.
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

Two of the 40 in the last column also failed with no bug planted. A deleted database had come back, as [the guarantees](../../docs/reference/guarantees.md) allow,
and the simulated operator did not yet run a second rescue.

**What it found.** A deletion told the nodes that its caller had looked up and those in the tombstone. If the group had passed through other nodes
meanwhile, their replicas stayed until the next sweep (`TestADeletionReachesANodeThatTheGroupHasPassedThrough`). And a rescue only offered the nodes
the topology that tells them to doubt a shard. In one seed of 400 a node had yet to fetch it, and gave a forgotten name to a new database 33 ms after the shard
answered again. The rescue now waits for them (`TestNoShardIsRescuedUntilEveryNodeDoubtsIt`). Two more are in [cells-alone.md](cells-alone.md).

**What a node costs.** Over 30 s, with 20 databases a node, each created in its own cell. Raft's traffic is not counted. Links are the nodes that it
exchanged anything with. These are means; around a restart, of that cell.

| | Links, 50 nodes | 1,000 | Calls, 50 | 1,000 | KB, 50 | 1,000 |
|---|---|---|---|---|---|---|
| Filling | 13 | 12 | 785 | 757 | 500 | 475 |
| Idle | 10 | 10 | 26 | 26 | 28 | 28 |
| Cold start | 22 | 26 | 193 | 188 | 222 | 218 |
| A restart | 11 | 12 | 245 | 217 | 280 | 256 |
| The root's cell lost | 9 | 10 | 27 | 28 | 29 | 30 |
| A join | 21 | 12 | 295 | 125 | 358 | **706** |

A join's bytes double, since each version of the topology travels whole. And the mean hides the nodes that hear from all: the busiest had 999 links
while filling and at the cold start, against 49. It was one run, which took 31 minutes of CPU and 4.3 GB.

    go test ./internal/cluster/simulation -run Costs -v -nodes 1000 -timeout 0
    go test ./internal/cluster/simulation -run Faults -seed 1 -seeds 1000 -timeout 0
