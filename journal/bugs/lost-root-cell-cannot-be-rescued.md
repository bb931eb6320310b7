# The loss of the cell that held `_root` could not be rescued

Status: fixed

**Found by.** The tester of cells.

**How it showed.** Every rescue exited 3, with "no node has a sound replica of _root", and no node could join.

**Cause.** Only a shard could begin without a copy.

**Fix.** So can the root, if all its nodes are named as lost and no copy of it is left, not even a damaged one. Every node has the topology. The released migrations come from the shards' copies, and holds, withdrawals and revocations from those and the backup, as in any rescue of the root. That now also takes the backup's setting of the feed, which the tester of the operator's tools found to be dropped.

**Test.** `simulation.TestTheLossOfTheRootsCellIsRescuedWithItsMigrations`.

**Cost.** A migration that was still on trial must be submitted again, which the rescue says.
