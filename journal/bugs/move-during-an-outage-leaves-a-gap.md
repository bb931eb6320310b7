# A database that moved during an outage, after its leader's restart, got a gap in its history

Status: fixed

**Found by.** The tester who records clients' requests.

**How it showed.** The bucket refused uploads, the leader was killed and restarted, and all three of the database's nodes were drained. The history lacked all from the kill to the end of the outage, though every node was up.

**Cause.** Only the old replicas' reserves had the last seconds before the kill, and a move does not wait while the store is away. A leader asked only the present replicas, and a node without a replica did not read its reserve.

**Fix.** A node mends from its reserve with or without a replica. Before a leader takes a base over a hole, it asks every other node that is up. No message or file has changed, but a node of 0.1.0 answers that it has nothing.

By the code, a hole remained if all three replicas left before one of them had copied those seconds: [a later fix](quick-moves-during-an-outage-leave-a-gap.md) closed it.

**Test.** `TestANodeThatADatabaseHasLeftMendsItsChain` in `internal/backup/saver`.

**Cost.** A hole that no replica can fill takes one request to each node, and waits 10 s for one that hangs.
