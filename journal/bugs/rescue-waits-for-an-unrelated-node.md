# No database can be rescued while a node of another cell is down

Status: open

**Found by.** The tester of known issues.

**How it showed.** Among ten nodes a database lost two of its own, and one node of the other cell was down. The rescue was refused until that was back, or given up too.

**Cause.** Every node must refuse a disk that is given up, and any node may have set aside the furthest copy, from before a move between cells.

**What is left to try.** Record the cells that a database has lived in, and require only those.

**Test.** `simulation.TestARescueNeedsNoNodeOfAnotherCell`.
