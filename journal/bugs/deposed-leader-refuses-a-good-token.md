# A deposed leader called a good token revoked

Status: fixed

**Found by.** A tester of the control plane.

**How it showed.** A leader was cut off or paused. Meanwhile its databases' tokens were revoked, or the databases deleted and created again. Every new token
from `flotilla db token` then got 401 at that node, which said that it had been revoked, and every baton of a new database got 400. Both are final for a
client, which tries no other node.

**Cause.** A leader served nothing without a majority, but refused tokens and batons on its own word.

**Fix.** A token that is newer than the leader's cut-off, and a baton that it cannot verify, are refused only once a majority has confirmed the leader
(`database/turn.go`). A deposed one passes the call on, or answers `NOT_APPLIED`. An older token is still refused at once, since cut-offs only rise.

**Test.** `database.TestADeposedLeaderRefusesNoGoodTokenOrBaton`, `TestAReadThatOvertakesAtADeposedLeaderKeepsItsNewToken`.

**Cost.** Those two refusals take a round trip to a follower, and wait behind a statement that is running.
