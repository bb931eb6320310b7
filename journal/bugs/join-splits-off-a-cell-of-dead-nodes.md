# A new node split off a cell that was mostly dead nodes

Status: fixed

**Found by.** The tester of cells.

**How it showed.** Of nine nodes three had died. The first replacement split the cell, and one half had two live nodes. The next death stopped half of the databases, with six nodes up.

**Cause.** A split went by age and zone alone.

**Fix.** Each half gets its share of the nodes that are down. If one would still have fewer than three up, the join is refused, and says which to start or remove.
The node that admits a newcomer goes by its own view, so it knows only of the nodes that it watches.

**Test.** `topology.TestASplitSharesOutTheNodesThatAreDown`.

**Cost.** More replicas may move after such a split.
