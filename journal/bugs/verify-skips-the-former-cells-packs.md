# After a move between cells, a verification passed a database that could not be restored

Status: fixed

**How it showed.** A pack from before the move had rotted. `backup verify` and `backup drill` exited 0.

**Cause.** Both read only the packs of the node's own cell, and so checked a chain that ended early.

**Fix.** If that chain does not reach what the node has saved, they use all cells' packs. The verification of a deleted database still reads only the steward's cell's.

**Test.** `saver.TestAVerificationReadsThePacksOfTheFormerCell`, and for a database that is deleted `saver.TestADeletedDatabaseIsVerifiedAcrossCells`.

**Cost.** Such a verification reads every pack's footer.

**Found by.** The tester of cells.
