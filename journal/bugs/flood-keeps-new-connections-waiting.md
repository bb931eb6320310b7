# A stranger's flood keeps new connections waiting

Status: open

**Found by.** It was a known issue.

**How it shows.** Strangers open more connections than a node has, and send nothing. A client with a good token then waits for a second or [more](crash3-strangers-take-memory.md). Connections that have shown a token go on.

**Why it stays.** Until its token has come, a client is a stranger like the others. Memory is bounded, so the node must either have the newcomer wait or close an earlier connection at once,
and then a flood would close every client before its handshake ends. So each has a second. Limits for each address would be a new feature, and behind a proxy all have one address.

**Test.** `api.TestAFloodOfStrangersDelaysNoNewcomer`. `TestStrangersAndRevokedTokensMakeWay` shows that the wait ends.
