# One token could take all of a node's connections

Status: fixed

**Found by.** It was a known issue.

**How it showed.** It made a call on each of 512, and then sent all but the last byte of another. A second database's call had no answer in 20 s.

**Cause.** A connection that had shown a good token was closed only when idle.

**Fix.** While the connections are used up, an owner of more than half gives way: after each answer, or once it has kept the node waiting for a second (`fastpath/shares.go`).

**Test.** `api.TestOneDatabaseCannotTakeAllConnections`.

**Cost.** A hash and three stores for each call. On a full node, that owner's slow uploads and downloads are cut.
