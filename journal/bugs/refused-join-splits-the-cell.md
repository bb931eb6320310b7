# A join that was refused split its cell all the same

Status: fixed

**Found by** the tester of cells.

**How it showed.** A node was told that it would split off a cell of dead nodes, and exited. Yet it was listed, and there were two cells, one with a single node up.

**Cause.** The edit changed the topology and then failed. Edits that share a commit shared one document, which was committed whatever they returned.

**Fix.** Each edit gets a copy, which is kept only if it succeeds. That holds for every change of the topology. A node that admits a newcomer to another cell, whose nodes it does not watch, now asks those whether they are up.

**Test.** `simulation.TestAnEditThatFailsChangesNothing`.

**Cost.** A copy of the topology for each edit.
