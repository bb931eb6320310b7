# No database could be rescued while a node of another cell was down

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** Among ten nodes a database lost two of its own, and one node of the other cell was down. The rescue was refused until that was back, or given up too.

**Cause.** Every node had to refuse a disk that is given up, and to say whether it has a copy.

**Fix.** A tenant's rescue needs all nodes of these cells: the name's, the lost nodes', and those of every node that the directory or any copy names. In each other cell one node may be silent (`rescue/roll.go`).
The fence counts only refusals that were really given, and the silent node learns the rest from the topology. Rescues of Flotilla's own databases still need every node.

For that node to have a later copy, the database must have begun to move to its cell, and been sent back, unknown to the directory, to every copy that answers and to the rest of that cell. That copy is then set aside when it returns.
Recording each database's past cells would close this too, but all cells of a cluster that has grown share a past.

**Test.** `simulation.TestARescueNeedsNoNodeOfAnotherCell`.

**Cost.** A rescue now also waits for a silent node of the database's own cell if the lost disks have been given up already.
