# A long read outlived a revocation or a suspension, if its database had changed cells

Status: fixed

**Found by** the tester of cells.

**How it showed.** `revoke` and `suspend` succeeded, and the read delivered its rows up to 22 s later. `GET /v1/queries` listed it without a database.

**Cause.** A read stays at the node where it began. Only the present replicas and the name's present cell were told.

**Fix.** Revocations, suspensions and deletions are told to every node. The list takes the name of a replica that has left.

**Test.** `simulation.TestEveryNodeMayBeRunningADatabasesRead`.

**Cost.** One call to each node of the cluster, where there were up to nine. With one cell that is the same.
