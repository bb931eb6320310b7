# During an upgrade, execute("BEGIN") succeeded on a socket

Status: fixed

**Found by** the tester of streams.

**How it showed.** With the socket at a new node and a leader of 0.1.0, the `BEGIN` was taken, and the statements behind it committed one by one.

**Cause.** In 0.1.0 the socket's node refused it, and now the leader does. That pair left it to each other.

**Fix.** Until `cluster upgrade`, the socket's node refuses it too.

**Test.** `TestASocketRefusesTheBeginThatAnOldLeaderWouldTakeInVain`.

**Cost.** Until then, such a node reads each one-call stream once more.
