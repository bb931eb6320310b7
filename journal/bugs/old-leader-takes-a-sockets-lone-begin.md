# During an upgrade, a new node left a BEGIN to a leader that left it to the node

Status: fixed

Also: serverless-is-stuck-during-an-upgrade.

**Found by** the testers of streams and of clients.

**How it showed.** With the socket at a new node and a leader of 0.1.0, `execute("BEGIN")` was taken, and the statements behind it committed one by one.
And after a lost `ROLLBACK`, the serverless client was refused for good, its next `BEGIN` too.

**Cause.** In 0.1.0 the client's node saw to both, and now the leader does.

**Fix.** Until `cluster upgrade`, the client's node does as well.

**Test.** `TestASocketRefusesTheBeginThatAnOldLeaderWouldTakeInVain` and `TestAnOldLeaderGetsTheServerlessClientsNextBeginOnANewStream`.

**Cost.** Until then, such a node reads each one-call stream once more.
